# The last attacks, fuzzing and model runs

Five late changes to the coordinator had no independent check, several new decoders had no fuzz target, and the oracle ignored `fee_cap`. This work was done independently of that code.

## Attacks on the last repairs

We asked whether hostile signers could use a change to waste the reserve, to shut out the last honest coordinator or the emergency leaf, or to stall payouts or sweeps. Times are those of custody's test bench, where messages take none.
The tests are in `cosign/tests/custody/repairs_attacked.rs`. None of these rules is part of the signing policy, so none can break the threat model's three guarantees on fees.

| Change | Attack | Outcome |
|---|---|---|
| [Idle blocks are no stall](../peak-hours.md) | While a withdrawal waits for a sweep, one device asks for a payout that only posts a high price, for about ten times the fair fee. It asks again two blocks later. | **It was signed. This is fixed.** |
| [Thrift in a halt](attacking-old-payouts-and-flowing-sweeps.md) | One device asks both sets for a joint forward that is priced for the script. | **It was signed** at 55,000 sat, where the honest fee was 27,785, even by the key path. The policy refused 60,000. We left this, and the threat model now states it. |
| [A sweep outlasts a block](../bugs/seed-82.md) | An address past its deadline answers nothing, so that its sessions occupy the coordinator. | It costs one wait for the script. With a block every 0.7 s, the next address's sweep took 32 s, and 0.75 s without the rule. With blocks 35 s or more apart, forwards took 21 to 33 s either way. At 22 s apart they took up to 87 s in place of 65. |
| The same | The rule applies to payouts too, which its entry does not say. Seven devices and three of four members hang, and only the last device's proposals arrive. | It held. The payout took 18 s with and without the rule, for five block times from 0.3 to 600 s. |
| A backup leaves sweeps to a device that is ahead | The first four sweepers keep their sweeps back. A member stalls each backup until they have broadcast its batch. | It held. Each use costs them a sweep, and the backups learn who stalls. Both 6 and 21 batches took 50 s, and 21 took 27 s beside silent sweepers. We tried only one staller. |
| Backups do not step in for a few more payments | The leader leaves room in a nearly full payout, and it and the next three devices hang. | It held. Of 2,316 payments, room for 23 stayed empty and room for 38 was filled. |

### A stall that was still staged

The repair began the count of two blocks unless the device's own plan said that there was nothing to do. But a plan can also fail with a reason, such as UTXOs that await a sweep, and no honest coordinator pays then either.
The count now begins only if the plan succeeds. A device whose own plan fails can thus refuse for longer, but only what it finds wasteful, and five voices still lift a refusal of a high fee.

### Why the joint forward stays

Thrift knows a costly script by its relative lock time. A joint forward uses those sequences to name its set, and is the same transaction by any spend path. Devices would have to judge its fee instead, and the second set does not know how the first has signed.
An honest one by the script would then need five voices at each set, which slows the recovery from a halt. The loss is within the address's limit, and takes a deep reorg that undoes a set's connector. We judged the delay to be worse.

### Found on the way

- **Hostile sweepers can trickle. We ran this.** Any progress keeps the backups waiting, by a rule that [is older](../coordination.md). With the first four sweepers hostile, one sweep every 10 s kept all others out, and 21 batches took 200 s. The first honest backup looks every 12.5 s.
  That is about 50 sweeps or 4,700 UTXOs for each Basalt block, which slows only a recycle of several blocks. The threat model now lists it.
- **We only read these.** At a market of up to 4 sat/vB the band spans a factor of two, so one device can post its two ends in turn, with a payout at a fair fee in each block.
  And signers of the key path that seem to be there, and then leave, can begin the count while honest devices must wait two blocks for their turn to gather.

## The oracle and the cap

The promise is that no payout is made while the market is above `fee_cap`. The oracle reads only the two chains, which show neither the market nor when a payout was signed, so the check of the promises covers that.
The chains do show two consequences, and the oracle now checks both for every mined payout.

- Its price is at most twice the cap, since the margin at most doubles it.
- Its fee is at most the cap on three times its size plus the whole allowance. A witness may be smaller than the fee was set for, and a reorg can move a payout next to the one before, so a tighter bound would blame honest signers.

Our first guess was that the cap is read at the block that the payout relies on, like the daily limit. A signer reads it at its own newest seal, which may be six blocks later, or at depth 12 in an emergency. The oracle takes the highest cap in that range.
Three planted faults are caught, each one step past a run that passes: a price, a fee, and a higher cap that is used too early.

## Fuzzing

Five targets are new. They read the wallet's lists, its other files and arguments, the API's answers, the bulletin, and a damaged store of release 0.1.0 through its conversion and migration. The program `larkspur` became a library so that they can link it.
The signer's socket already had a target. Compact blocks reached `replica` only as a sample that could never be rebuilt, so it now has 18 seeds that send one after its requests, and then ask for it back.
Seeds for the API's answers are made from the OpenAPI document, since a live node's answers leave most optional fields out.

The rows of the present store, such as the books' packed UTXOs, still have no target. They lie behind checksums that `store_files` tests. Nor does a target cover what the wallet does with an answer once it has decoded it.

All 23 targets ran under libFuzzer, at 3d0c41fc and then at 1a528b95, for **10,110,491 inputs in 46 minutes of CPU time.** They had the lowest priority on a busy machine, so the search was shallow, and we allowed an input 60 s in place of 20.
`api`, `basalt_p2p`, `gossip` and `transport` ran only at the first of those commits. Later changes, among them the macro for keys and hashes, were not fuzzed.

| Target | Inputs | CPU seconds |
|---|---|---|
| `wallet_list` (new) | 673,773 | 256 |
| `wallet_files` (new) | 449,685 | 126 |
| `api_client` (new) | 424,247 | 200 |
| `bulletin` (new) | 409,130 | 53 |
| `released_store` (new) | 31,500 | 160 |
| `api` | 13,156 | 67 |
| `basalt_client` | 67,514 | 55 |
| `basalt_p2p` | 106,570 | 33 |
| `basalt_rpc` | 135,495 | 56 |
| `books` | 703,377 | 168 |
| `decoders` | 1,988,501 | 164 |
| `files` | 742,677 | 129 |
| `gossip` | 12,588 | 60 |
| `mempool` | 329,345 | 60 |
| `policy` | 1,804,168 | 164 |
| `receipt` | 960,155 | 115 |
| `record` | 394,579 | 63 |
| `record_files` | 50,416 | 67 |
| `replica` | 47,203 | 365 |
| `sessions` | 28,551 | 121 |
| `signer_frames` | 706,122 | 66 |
| `store_files` | 20,586 | 168 |
| `transport` | 11,153 | 50 |

There were two findings.

- **A node could keep the wallet asking for one empty page of deposits for ever. This is fixed.** We saw it while writing `api_client`, and libFuzzer timed out on that input. A page whose cursor does not go back now ends the list. The wallet's lists of payments and its statement still follow any cursor.
- **`released_store` failed once, when redb tried to allocate 256 GiB.** The input, `02 09 00 00 04 01 01 23 fc ff`, changes a page of the tree and forges its CRC. The allocation is in a walk that redb makes only with debug assertions, which cargo-fuzz turns on for every crate.
  We gave the same damage to a release build of redb alone. It made no such allocation, and panicked where the node catches that and calls the store corrupt. We changed nothing, so `scripts/fuzz` can fail in this way again.

## The model

We ran every documented size on the code of 8d8a3175, before the changes above, and **every promise held in every state.**

| Devices, seal, emergency | Liars | Replaced | Payouts | States |
|---|---|---|---|---|
| 5, 4, 3 | 0 | 0 | 2 | 6,984,277 |
| 5, 4, 3 | 1 | 0 | 2 | 2,399,883 |
| 5, 4, 3 | 0 | 1 | 1 | 1,414,672 |
| 4, 3, 2 | 0 | 0 | 2 | 2,399,883 |
| 3, 3, 2 | 0 | 0 | 3 | 2,691,251 |

Each had two polkas. With only one payout, the third never saw payouts on rival forks, or a handover that ends an emergency.
