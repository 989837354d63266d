# A `pending` withdrawal goes back to `saved`

This bug is open. We noted it when we built [the failover](../basalt-failover.md).

## Cause

A node reads `pending` from its own server's mempool. A server that it moves to, or one that has restarted, may lack the payout. The withdrawal stays saved and is paid once.

## What we tried

We had a node remember the last payout that it saw for each baton, and ran that on the custody bench. It went on showing the payout after Basalt's only mempool had been emptied.
`pending` would then name a txid that no miner has, for as long as the signers are away. One server's mempool looks the same in both cases, and `saved` is true in both, so we took it out.
Asking the node's other servers would not help, since it usually moves because the old one is down.

## Its siblings

The same list of small untruths had five more. They are fixed: [a stream's early `ready`](stream-repeats-ready.md#the-second-fix), [waits while the chain's time lags](waits-by-the-chains-time.md), [a spoiler shown as signed](spoiler-shows-as-signed.md),
[a recycle's progress](reorg-keeps-a-recycles-progress.md) and [a missing `deposit_delay`](stalled-deposits-averaged-away.md). A node that is no device names [only the cause that it can see](../naming-the-cause.md#what-remains).

## Test

`a_withdrawal_stays_pending_at_a_node_whose_new_basalt_server_lacks_its_payout` is expected to fail.
