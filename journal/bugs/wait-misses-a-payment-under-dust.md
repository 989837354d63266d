# `wallet deposits --wait` could miss a payment under dust that was mined again

## How it showed

Our own test of [an earlier fix](two-untrue-successes-about-deposits.md) failed once on an overloaded machine. The payment was forwarded, and the wallet went on waiting for it. Nothing was lost.

## Cause

The wallet reads the account's list down to a buried deposit that was there at its start. Dust that had one confirmation at the start was undone by a reorg, and mined again above the payment.
The wallet did not look again until that dust was buried, and then took it for the end of the new deposits.

## Fix

Only a deposit that was already buried at the wallet's first look ends its search. The command therefore reads further down a list that was not buried then.

## Tests

`nor_does_it_miss_that_one_if_dust_that_it_had_seen_is_buried_above_it_while_it_is_paused`, in `crates/larkspur/tests/product/deposits.rs`, pauses the wallet to play this by design. It fails without the fix.

## Checked independently

A tester wrote the case anew on real processes, with 20 and with 2,000 outputs of dust. The wallet found the payment both times, and the one from before the fix did not.

Two attacks worked. In each, an old deposit lay under a transaction with 20 outputs that were not forwarded, and the command succeeded with the old deposit although nobody paid.

1. The first output was reclaimed just before the command started. This came with the fix, which notes for each transaction only whether its last listed output was buried.
2. All 20 were reclaimed while the command waited. The wallet from before the fix did the same.

A reclaimed deposit's `confirmations` are those of the reclaim. So nothing on the first page ended the search any more, and the wallet took what it found on the second for new.

The wallet now notes which outputs were buried at its first look, and ends each later search at the first of those, whatever their confirmations are by then.
`nor_does_it_take_an_old_one_because_the_payments_above_that_are_reclaimed_while_it_waits` fails without that repair. In both of the tester's cases, the wallet now goes on waiting.

Another tester then broke that repair too, and the wallet now [goes by heights](wait-takes-an-old-deposit.md).
