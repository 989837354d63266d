# One block of a stranger's reclaims ended every node's answers about deposits

## How it showed

An independent tester found it on real processes. A stranger spent ten outputs of its own by a leaf in the form of a reclaim, each beside 2,200 other inputs from a full block.
Once that block was buried, all nine nodes answered `not_ready` to every question about deposits. A restart did not help.

## Cause

A node must learn whether each reclaim spends a Taproot output. It asked for that with `getrawtransaction` at verbosity 2, for 32 transactions in one request. That describes every input, and Basalt reads a block for each.
So the request never ended within its ten seconds, and each try began again from nothing.

## Fix

No call grows with the number of reclaims, or with the inputs beside them.

- The node asks for the transaction that made the reclaimed output, for which the server reads one block. Each request holds one call.
- A server without an index cannot find that transaction. Only then does the node ask at verbosity 2, for one transaction at a time. Bitcoin Core answers that from the block's undo data.
- What the node has learned is kept when a call fails.

Passing over the reclaims of unknown vaults would not have been enough, because a stranger can also make real reclaims under the real vault.

## Cost

A round trip for each transaction whose output is reclaimed, and two at a server without an index. A full block holds about 10,000 reclaims. A node begins to read them when the block is mined, and refuses to answer only if it is
not done five blocks later. A node with an empty disk reads all such blocks before it answers about deposits.

Bitcoin Core was not run. A miner could still make its answer at verbosity 2 exceed the node's limit of 64 MB. [That is fixed.](answer-about-a-reclaim-too-large.md)

## Tests

The three tests in `crates/node/src/basalt/tests/reclaims.rs` failed before the fix. With the tester's block, all nine nodes now answer throughout.

## Checked independently

The tester's block was mined again on real processes, and the eight nodes with a sound server answered each time that they were asked. At the ninth, three in four of the lookups failed. It said `not_ready`, answered within 30 seconds, and did so again after a wipe.
A block of thousands of reclaims and a server without an index were not tried.
