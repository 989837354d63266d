# One hostile device could retire a set whose deposits waited

## How it showed

We noted it when coordinators began to [hold such a connector back](../joint-forwards-outside-halts.md), and have now shown it in the custody tests. Seven sets had a connector, a deposit waited at the oldest, and one device asked for a skipped set's connector. An honest device signed.

## Cause

Only coordinators looked at the waiting deposits. The policy cannot, since it reads only the two chains.

## Fix

A device refuses such a payout as `Wasteful`, by the same function that its coordinator uses. It gives way once five devices have asked, because one of those is honest and lacks the deposit. No wait lifts the refusal, or a hostile device would only have to ask for two blocks.

Our first version had a hole. A device empties its list of waiting deposits at each Basalt block and looks them up again, and a proposal that came just then was signed. The list now remembers their sets until Basalt has answered.

## Cost

If the leader lacks a deposit that five other devices know of, and wants that connector, its payout is refused and a backup makes one. Devices pass their deposits on at each block.

## Tests

`four_devices_get_no_connector_that_would_retire_a_set_whose_deposit_waits` failed without the fix, and `a_device_refuses_that_connector_while_it_looks_its_deposits_up_again_after_a_block` failed with its first version.
`withdrawals_are_paid_although_only_some_devices_know_of_the_deposit_that_a_connector_would_strand` guards the cost.

## What stays open

Devices cannot protect a deposit that they do not know of, and `a_connector_retires_no_set_whose_deposit_has_yet_to_be_announced` is expected to fail.
A handover also retires the oldest set whatever waits there, and each extra connector brings that one handover nearer. A set is still retired only once seven later ones have been named.
