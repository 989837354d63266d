# A miner could make an answer about a reclaim too large to read

## How it showed

We suspected it from reading [an earlier fix](reclaims-too-slow-to-read.md), and then showed it with a stand-in for Bitcoin Core without `-txindex`. A reclaim had 1,200 other inputs that spent scripts of 10 kB.
The server's description of it had 72 MB, and the node refused it at every try. A node that cannot read a buried block's reclaims answers no question about deposits.

## Cause

Without an index, the only call that shows what a reclaim spends also describes every other input. Core writes each script three times. A full block could make that over a gigabyte, and a node accepted 64 MB.

## Fix

The node cuts each string of that answer to 128 bytes as it arrives (`node/src/basalt/abridged.rs`), and its limit applies to what is left. It needs only txids, and whether a script is Taproot, which takes 68.
By our count, no transaction that fits a block leaves more than about 25 MB.

## Cost

None that we know of. No format has changed.

Bitcoin Core was not run. It must still build the whole answer in its own memory, begin to send it within 10 s, and be done within 120 s. We do not know whether it manages that for the largest. With `-txindex` the node never asks for it.

## Tests

`a_reclaim_beside_inputs_with_the_longest_scripts_is_read_without_an_index`, in `crates/node/src/basalt/tests/reclaims.rs`, failed before the fix.

## Checked independently

The test fails if the answer is kept whole. The change was read, and no fault was found. A second count, for a block of inputs, of outputs or of witness items, also came to less than 25 MB. Bitcoin Core was not run.
