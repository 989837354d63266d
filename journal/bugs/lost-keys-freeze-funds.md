# Lost keys freeze funds

## How it showed

We noted it in the threat model, and had only [argued](../stops-that-stay.md#limits-that-no-rule-removes) that it has no fix. It breaks the promise that no coin is ever stranded.
`emergency/lost_keys.rs` in `crates/cosign/tests/custody` now shows its parts, with four tests that are expected to fail.

## Cause

Only an address's own signers can spend from it, and they must meet the emergency threshold in each layer.

## An address loses eight devices, or two thirds of its weight

The best cure that we know is a third leaf with a longer timelock and lower thresholds. To see the vault after that timelock, we lowered the emergency leaf itself to five devices and over a fifth of the weight.

`funds_are_freed_although_eight_devices_are_lost` and `funds_are_freed_although_two_thirds_of_the_weight_are_lost` then paid. `below_either_reduced_threshold_nothing_moves` failed, for the same two sets of absent signers.
A script cannot tell a lost key from one that refuses. Five devices can stop every seal, and so wait out any timelock. With such a leaf they and one large pool could take the vault, and it would still freeze with eleven devices lost. We dropped it.

## A deposit with a memo pays an address whose signers have left

Nobody else may move it, since coins at an old address must obey only its set. Nor can that set sign a sweep before it leaves, since a signature covers the outpoint. What is left is to credit the deposit where it lies, so we built that.

`a_late_deposit_is_credited_although_the_past_set_has_left` then passed. But in a vault of 5 BTC we had 10 BTC credited that way, and withdrew 9. After 30 Basalt blocks neither that withdrawal nor a small one behind it was paid, and both waited for a sweep that could not come.
So the cure moves the loss from the late payer to all other users, and lets anyone stop the queue. We dropped it. A payment to a deposit address does not have this bug, since its owner can reclaim it.

## It pays winners that never took office

We had guessed that this was a separate bug. It is not. Once the baton has passed their address, such winners sweep it like any past set, and `a_late_deposit_is_credited_while_a_past_set_or_winners_that_never_took_office_still_run` passed with no change.
No node gives out their address. If they have left too, it is the case above. The same cure made `a_deposit_is_credited_although_it_pays_winners_that_left_without_taking_office` pass.
