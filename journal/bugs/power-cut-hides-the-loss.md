# A power cut hid the loss of a deep reorg

## How it showed

An independent test of finality found it on real processes. All devices rebooted, and a reorg undid a sealed deposit. `larkspur recover` then failed at every node, so operators had neither the loss nor the address for a top-up.

## Cause

Those figures need a roll call. The halt ruled out the seal that would make the devices warm, and a device that was only vouched for, or had a floor, gave no word at all.

## Fix

Such a device gives the same weak word as an informed one, on which only those figures rest. It names its vouched block or its floor, and a node counts the word only if it holds that block.

## Cost

None. The figures already allowed for a seal that is undecided.

## Tests

`a_power_cut_at_every_device_keeps_the_figures_from_no_signers_operator`. Three tests of floors demanded no word at all, and now demand this one and no full one.
