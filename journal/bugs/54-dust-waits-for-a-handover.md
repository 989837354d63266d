# Bug 54: a small late deposit was never credited if no handover came

## How it showed

A payment of 5,500 sat to an old deposit address was forwarded, so its owner could no longer reclaim it. Five days of payouts later it still lay at the old address, uncredited. In an
emergency with seven devices lost, the same happened to a deposit of 130,000 sat. The simulation had found this in seed 102917, and we had then changed the simulation to force a handover.

## Cause

A deposit to an old address is credited once it has been swept. A fee output may be worth no more than the coins that it moves, and only a handover could make up the difference from the dust
budget. No handover comes while five devices are lost.

## Fix

The books keep a schedule for the dust budget (`books/dust.rs`). Each handover has it, as before. If none has come for two epochs' time, the next payout has it, and then one payout in each
epoch's time. The schedule follows from Basalt's blocks alone, so it holds whatever the devices withhold, and dust still costs at most one budget an epoch.

The checks that hid the bug are strict again:

- The simulation's calm no longer waits for a handover or has operators vote for one. Dust must be gone in the same 80 blocks as everything else.
- The lab's oracle and the Python checker ignored every UTXO that was worth less than its sweep. They now count one that has lain through two handovers or four epochs' time, unless the
  run had more dust than a budget moves.

One part of the old change stays. A hostile device can have a forward that nobody was owed mined in the calm's last block, so such a forward gets 80 blocks of its own.

## Cost

Strangers' dust can cost the reserve 0.03 BTC a day even while no set takes office. The books' stored format changed. A small late deposit can wait two days.

## Tests

- `cosign/tests/custody/dust.rs`: `a_small_late_deposit_that_was_forwarded_is_credited_even_if_no_handover_comes`, `a_small_late_deposit_is_swept_and_credited_in_an_emergency_that_never_ends`
  and `dust_gets_one_budget_a_day_in_an_emergency`.
- `sim/src/check/books.rs`: `dust_is_swept_in_a_calm_in_which_no_handover_comes`.
- The oracle's `a_small_coin_that_outstays_the_dust_budget_is_caught`, and the checker's test of the same.

## Checked independently

One attack worked. The payout that had the dust budget skipped an address with a fresh fee output, so a stranger who made a deposit there just before each such payout kept its dust where it was.
That payout now makes fee outputs for the dust at such an address as well, wholly from the dust budget. The test is
`a_stranger_who_times_deposits_to_an_old_address_does_not_keep_the_dust_budget_from_it`. If the sweep of the other coins is not mined with that payout, they may wait three more blocks.

We read the changes to the simulation, the oracle and the checker. Each excuses less than it did, except that the checker allows the budget to the scheduled payouts, as the new rule does.
The 80 blocks for a forward that nobody was owed begin only after all other work has been done in time.
