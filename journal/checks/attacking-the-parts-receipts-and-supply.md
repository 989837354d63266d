# Attacking the lists in parts, receipts, the costly forward and the supply

Four new rules were checked independently, by reading and by small tests. No seeds were run. Four attempts worked, and three of those are fixed. None let anyone take money without both layers' keys.

## What broke

**The walk of the baton knew nothing of parts.** It read only the list of the payout that moves the baton, which may hold one set of hundreds. The wallet then took the six sets before the old holder to forward.
Deposits to the newer skipped sets take their connectors away, and if the baton stalls for 2,016 more blocks their keys may be sold. Reading the parts would not do, because a node chooses where the walk jumps.
So each epoch that a handover leaves out now counts as a set that took office. The cost is that the wallet drops an old address early, after an election that yields no set or after a list in parts. It always accepts the baton's own.

**The audit passed a move of the vault to a listed set.** The books called any whole spend to a later named address a sweep, and the baton's address used to have no later one. After a part, its signers could send every UTXO to winners that never took office.
By then the address is long past its deadline, so the reduced quorums are enough. A sweep now ends no further than the baton. Honest sweeps pay where a mined payout sent the baton, so no past verdict on one changes.

**The checker accused an honest part** of being a payout for nothing. No run on real processes had missed enough elections to show that.

**One device can still make a deposit pay for the script.** Honest coordinators spare a deposit that is outside the forward which they evict, so the device puts it inside. Five honest devices then ask for the script, and the deposit pays 47,056 sat where the key path takes under 20,000.
This stays as a known risk, with a test that is expected to fail. The charge is within the market's band and a thousandth of the deposit.

| Repair that we considered | Why not |
|---|---|
| Never evict by the script at the higher limit. | An honest forward by the script that the market has left behind would then block its connector until the market fell, or rose about fourfold. |
| Tell the two apart by size. | The device adds deposits of its own until the sizes match. |
| Tell them apart by the sequence 6, or by memory of what was signed. | The device can pin by the script just within the stated limit. And the mempool's entries show no inputs that we did not ask about. |

## What held

| Attempt | Why it fails |
|---|---|
| Send the baton, a fee output or a connector to a listed set ahead. | The baton goes only to the set in office, and only while that is unnamed. Fee outputs go only to earlier places. An address ahead forwards only in a halt, when no payout is signed. |
| Have a deposit ahead credited, or its gift spent. | A claim is credited only at the baton's address, and a gift counts only where there is a connector. |
| Read an old handover differently. | Signers build the same bytes up to one part, and the books' reading of a commitment has not changed. |
| Plant a parent with a false count at the vault's address. | Honest signers spend it first in no transaction with a commitment. A sweep has one output, and a forward's second is its connector. |
| Jump back within a block, over a handover, or past 2,016 blocks. | The first reaches only another genuine payout. The others fail on the address and the height, which the headers fix. |
| Give a Merkle proof of another depth, or a body or header of a fork. | The coinbase fixes the depth, and the headers must end in the block that the payout names. |
| End the wallet's walk early with false waypoints. | It goes on to a baton that is unspent in a block. |
| Count one device five times, or keep its request past a forward. | Requests are kept by the keys of the federation and by connector, and are dropped when the connector moves. |
| Get a block that mints held by another way. | There is one call that executes a block, and the state changes only by the delta that was checked. |
| Raise a false alarm by a rewind and credits in one block, a credit of nothing, a duplicate, a free request or a block of the release. | The check follows the executor's order for advances, counts no duplicate as a withdrawal, and takes fees from the header that has just been validated. |

## Limits that we saw and left

- While parts are due, every payout carries one, even for an overdue withdrawal. That is 12,500 vB by default, so a nearly empty reserve, or a daily limit or `max_tx_size` near its least, can hold up a payment that would otherwise go. We read this and did not run it.
- The check of the supply reads what a block writes, and not the values that are kept for undoing it. A bug in those could mint during a reorg of Larkspur.
