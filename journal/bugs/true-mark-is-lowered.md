# A device went on below a true Basalt height that it had stated

## How it showed

It was a known breach of promise 240. A device whose disk and Basalt server had both gone back lowered its mark once eight witnesses were below it too. No answer can have rested on that height unless one of them lies.

## Cause

The rule [frees a device from a false branch](false-halt-outlasts-the-repair.md), and is older than the checks of Basalt's headers.

## What we tried

[Never lowering a mark](../prototypes/keep-proved-marks.patch) where genesis demands a block key or real work failed `a_node_leaves_a_branch_with_signed_blocks_too_if_that_is_far_ahead`. The device left the false branch, and then waited for its height. A server of another Basalt with the same key can show such a branch.

## Fix, in part

On such a network a device now keeps a mark that is under six blocks ahead, as its books keep those blocks.

## Cost

A device that has left a false signed branch can wait for up to five Basalt blocks, although eight witnesses answer it. An independent test saw that on real processes, and saw it return.

## What stays

A mark that is further ahead, or on a network whose blocks prove nothing, is still lowered. To the device it looks just like a false one.

## Tests

`where_blocks_are_signed_it_waits_for_a_mark_that_is_under_six_blocks_ahead` fails without the fix. `a_device_waits_for_its_basalt_mark_although_eight_witnesses_are_below_it` is expected to fail.
