# A list of requests that started over failed the command

An independent test of the API suspected this from reading. A node [starts that list over](reorg-between-pages.md) if it lacks the cursor's block, as one behind a load balancer may. The next cursor can then be an earlier one, which the wallet took for [a faulty cache](repeated-cursor-hangs-the-wallet.md).

For this list alone, the wallet now pauses and reads on, up to 20 times. So a faulty cache is reported five seconds later. `a_list_of_requests_may_start_over` shows it.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
