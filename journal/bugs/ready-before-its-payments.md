# A wiped node passed `/readyz` before it had the payments back

## How it showed

Two independent testers found it on real processes, after [the same had been fixed for addresses](ready-before-its-addresses.md). A stranger's 20,000 outputs of dust lay at one deposit address. A user's payment of 1 BTC
waited at another, since fees were above its limit. Each of the eight nodes was then wiped in turn, each after the last had passed `/readyz`. All eight then said `not_found` of that payment, and it was not forwarded until it was announced.

## Cause

A wiped node has read Basalt before it has the addresses back, so it learns of old payments only from its peers. Those come in a list of their own, oldest first, and `/readyz` did not wait for it.

## Fix

The wait after a start, which is now in `relay/refill.rs`, ends for a peer only once both its lists have ended. A batch of either kind shows that the peer is still there.
The list of payments has no bound, so the wait's limit of two hours grows by 5 ms for each payment that the node has checked.

## Cost

After a start, a node fails `/readyz` for about 2 s for each 1,000 payments that were never forwarded or reclaimed. It already refused lists of deposits for that long. No format changed.

## Tests

`a_wiped_node_passes_readyz_only_once_it_has_the_payments_back_too`, in `testing/sim/tests/network/forwards.rs`, fails if the wait ignores the payments. The first tester's case now passes on real processes: every node kept the payment, and it was forwarded.

## Checked independently

The change was read, and a wiped node was given 10,001 payments on real processes. It passed `/readyz` only once it had them, unless [Basalt went down meanwhile](outage-ends-a-refill.md), which is fixed.
