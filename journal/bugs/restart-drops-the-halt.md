# A restart dropped the alarm of a true halt

An independent test of [the fix for old halts](halt-for-an-old-reorg.md) halted a network, stopped three devices of five, and restarted another. It said `cut_off` with no alarm, where release 0.2.0 says `credit_undone`.

That fix hid the alarm until the peers had confirmed the chain, which too few peers never do. The alarm now also shows at a node that is cut off, unless a peer has shown it to be behind since its start. Without that exception, a syncing node that lost its peers would raise old alarms again.

The cost is that a node which was down during a recovery, and comes back without peers, shows the old halt until it meets one.

The test is `a_halted_node_that_restarts_without_peers_still_says_why_it_has_halted`, in the simulation.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
