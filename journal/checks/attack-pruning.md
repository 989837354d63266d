# An independent test of pruning

The chain never paid twice, and no route gave a false `not_found` about a request or a deposit. What broke was what the wallet made of true answers.

## What broke

Each was found by reading. The wallet's five were then seen on real processes, at a device that had pruned the blocks in question.

| Case | Before | Now |
|---|---|---|
| `cancel --reference` again, after the first cancellation's block is gone | "It is too late to cancel", so its owner takes the order for paid and does not refund it | It says that the reference was cancelled. It still fails, since it has no status to print. |
| `cancel-list --wait` again | It never ends. The node takes each cancellation again, and never shows it. | Those rows end as cancelled. |
| `pay` with a row that a deleted block has paid | "Correct that, and run it again", which invites a new reference and a second payment | It fails with `pruned` at the first such row, and says to rename none. |
| `withdraw --new` like one that was never shown as saved | "Do not pay it again", about what may be next month's payment | It names the earlier one, and says how to make a second. |
| `reclaim` without `--scan` | It is silent about the payments that the node no longer lists. | It refuses, and names `--scan`. A warning came first, but left the exit code at 0. The reviewer of the promises found this one. |
| The example exchange | An order in the state `pruned` was never looked at again, even through an archive. | A worker at an archive closes it. |
| `/deposit-addresses/{address}` | `not_found`, although a node that has joined lacks the watches of retired sets | `pruned` |
| A node whose peers have all pruned what it needs | It said that it was catching up, and later that it heard too few peers. | It says why. |

The last reason advises a wipe, so it needs a device or a listed peer among those that sent nothing. Our first version covered only a node that was behind. The simulation showed that it soon stops believing its peers' claims, and is then cut off.

## The judges

The probe excused `pruned` from any node, for any height that the node itself claimed. It now takes it only from a node that is set to prune, and only up to a snapshot or an epoch below its seal.
Our first bound allowed only the second, and failed a run: a follower had joined by the snapshot at 480, and had sealed 596, with epochs of 120. The bound was wrong, since such a node holds no block below its snapshot.
The simulation excused every other doubt of a node that prunes, where it would have failed an archive. It now holds both to one rule.

## What held

- The scenario `pruning` passed with the test build: seed 1 before these changes, and seed 2 after. With seed 1, twelve nodes answered `pruned`, and each had pruned four to eight times.
- An old request that is sent again is taken, a rival with its reference is refused for good, and a cancelled one says so.
- A node that has pruned proves a balance, and the proof checks. We read the proof of a row's absence at the edges of pieces and chunks, and found no fault.
- By reading, a transaction whose deposits straddle the pruned height gets `pruned` and never a part of them, also on an amended network.

## Left open

- The scenario has no deposits by address, so only the simulation and one node test forward at a node that prunes. The probe sends such nodes no requests.
- A node keeps the row of an old payment that waits, but neither its list nor its transaction's route shows it. `reclaim --scan` must find it, and `redeposit` needs an archive.
- A list with one pruned row cannot be finished at that node.
- A node that has joined and does not prune still says `not_found` for the address of a set that had retired before its snapshot.
- A node that has joined to prune has no checkpoint and no block below its snapshot, as the manual says.
- We did not run the fallback to a checkpoint with undone credits, a full disk during the merge on a real node, or a lying node against proofs.
