# Bug 15: a large first committee stranded the opening funds

## How it showed

Genesis named 20 members and a `committee_size` of 3. When the first address had to be swept by the script, 45 BTC stayed there for good.

## Cause

Fee outputs and batches are sized for an input with `committee_size` members. An input of the first address was larger, so its sweep could never be paid for.

## Fix

`Genesis::check` refuses a first committee that is larger than `committee_size`. Sizing that one calculation for the first committee would have cured the symptom, but every other bound on a committee's size would still have been false for it.

## Cost

None, for a network that keeps to its own setting.

## Tests

`a_first_committee_that_is_larger_than_later_ones_is_refused_or_has_its_address_swept` in `testing/sim/tests/network/founding.rs`.

## Checked independently

The check was read, and no fault was found. A network with a `committee_size` of 1 paid all its withdrawals in the simulation.
