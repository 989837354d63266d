# An honest device's refused forward counted towards a hostile one

## How it showed

It was the stated limit of [refusing forwards that hold deposits](hostile-forward-holds-a-deposit.md), and had a test that was expected to fail.

## Cause

A device gave way once five had asked for any such forward of one connector. An honest request that was only a little under the market so backed one that no deposit could leave.

## Fix

Each flaw is counted by itself, and by its degree. Five devices must have asked for as low a rate, for as high a fee that the rich cannot pay again, or for the very deposit that this device has not seen mined.
Four hostile devices therefore get no flaw that an honest one has not asked for.

## Cost

If a device's own view is wrong, honest coordinators with different terms may need a further request before it gives way. It remembers up to 1,024 outputs for each device and connector.

## Test

`four_hostile_devices_get_no_holding_forward_although_an_honest_one_was_refused` now passes unchanged.
