# Bug 60: late deposits made the reserve pay for dust beyond the dust budget

## How it showed

A stranger sent 3,000 specks of 330 sat to an old address, and then 40 deposits, each of which it got back on Larkspur. With no handover, 1,280 specks were swept at a loss of 0.069 BTC.
The dust budget is 0.03 BTC.

## Cause

A deposit's fee output is large enough for the script. A sweep took as many coins as its fee output paid for, so by the key path it took 32 specks along, and burnt what should have
returned to the reserve. A handover had the same leak: dust that shared a batch with a valuable coin was not charged to the budget, at each of any number of addresses.

## Fix

The books mark the fee outputs of a payout that [had the dust budget](54-dust-waits-for-a-handover.md), and no other fee output moves dust. That payout charges the budget with all that a
sweep could burn on the dust in each batch, by any spend path. When the budget is used up, a batch gets only what its other coins need by the key path.

## Cost

A coin that shares its batch with dust may get a smaller fee output, and so wait three more blocks if the signers of the key path are away. A coin that a rising price turns into dust
waits for the dust budget, even if it already had a fee output. The books' stored format changed.

## Tests

`late_deposits_do_not_make_the_reserve_pay_more_than_the_budget_for_the_dust_beside_them` and `nor_do_coins_beside_the_dust_of_several_addresses_make_a_handover_pay_more`, in
`cosign/tests/custody/dust.rs`.

## Checked independently

We read the charges to the budget, also for the fee outputs that fetch a top-up, and found nothing to reproduce. Both tests still pass now that the dust budget also reaches
[an address with fresh fee outputs](54-dust-waits-for-a-handover.md#checked-independently).
