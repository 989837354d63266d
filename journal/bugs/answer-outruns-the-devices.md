# A node that lost its Basalt server gave an answer that no device could match

## How it showed

An independent test of the connector to Basalt found it on real processes. A follower's server got the sixth block over a payout before the devices' servers did, and failed within 3 s.
The follower answered with six confirmations. A later call at another node showed five.

## Cause

A node that cannot reach its server leaves Basalt's heights out of its roll calls, so that it can go on answering about Larkspur. But there was one count of confirmed tickets.
An answer that had been made from the new block was waiting for its second roll call, which could not succeed while the devices lagged. The server's failure let it succeed.

## Fix

A roll call now says what it covers: Larkspur, or both chains. A read is current only if each of its roll calls covers its scope.

We considered checking the node's scope once more when the answer is released. That closes this case and not the kind. A failed read of an old block leaves a node both followed and unreachable
for up to 5 s, so a first roll call could ignore the heights too, and the server can come back between the roll call and the check.

Three more readers had the same mistake. The shared snapshots serve both scopes from one read, and so serve the event streams. The status said `ready` on such a roll call. And the figures of a recovery took any confirmed ticket as proof that the node was abreast on Basalt.

## Cost

A call about both chains that overlaps a failure of the server now gets `not_ready`.

## Tests

`a_node_that_loses_its_server_during_a_call_gives_no_answer_from_a_block_that_the_devices_lack`, in `testing/sim/tests/network/reads.rs`, got the answer without the fix. It also shows that a read of Larkspur alone still succeeds.

The case that first showed it now passes on real processes, with and without its trigger.

## Checked independently

Another tester read the change, ran the case again, and checked 100 s of load under faults. It found nothing, and made no other attack on this.
