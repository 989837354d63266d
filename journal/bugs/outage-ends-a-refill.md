# An outage of Basalt let a wiped node pass `/readyz` without the payments

## How it showed

An independent tester found it on real processes, while checking [the wait for the peers' payments](ready-before-its-payments.md). A wiped node was getting 10,001 payments back when Basalt went down for 45 s.
The node passed `/readyz` as soon as Basalt was back, and reported the last payment 45 s later. Without the outage it took 8.5 s, of which 8 s are the wait before any report. An operator would have wiped the next holder too early.

## Cause

A node that cannot reach Basalt sends no payments. The wiped node took that silence to mean that its peers were gone, and ended its wait for good.

## Fix

Time in which the node does not follow Basalt no longer counts towards that wait, since it could check no payment then.

## Cost

A node whose server goes down before the wait has ended fails `/readyz` until the server is back. A peer that alone has lost Basalt for 30 s still counts as silent.

## Tests

`so_it_does_although_basalt_is_out_of_every_nodes_reach_for_a_while`, in `testing/sim/tests/network/forwards.rs`, fails without the fix. In the first case, the node now passes `/readyz` 38 s after the outage, and reports the last payment 8.3 s later.

## Checked independently

A tester read the fix, and found nothing. The silence of a peer and the limit on the whole wait both use the clock that now stands still. Nothing was run.
