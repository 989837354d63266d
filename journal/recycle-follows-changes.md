# A recycle whose work follows what changed

## The problem

With a million UTXOs, `sweep::batches` was 57% of a device's CPU, and a device peaked at about 650 MiB. Each sweep copied and sorted every UTXO to put a few top-ups first.
Each read of `/v1/vault` counted them, and the books were written whole every eight Basalt blocks.

## What changed

1. **Sweeps read lazily.** The top-ups are chained before the set that is already sorted, so a sweep reads only the UTXOs that have a fee output. Gifts are looked for among the few
   UTXOs that have a surplus, and a payout merges the old addresses' sets where it used to sort them.
2. **An ordinary UTXO has one record,** in the set by size. It used to have a second of about 200 bytes, by outpoint. A table of 16 bytes for each now gives the amount under which to look. It is only a hint, so a collision costs one more lookup.
3. **Each block stores its changes,** and the snapshot is written again only once those outgrow it. The snapshot's format is the released one, so nothing migrates. A restart no longer reads any block again.
4. **The count of UTXOs worth sweeping is kept for a block,** and is not made at all for the baton's address.

## Figures

`cargo run --release -p ledger --example recycle -- N` builds every payout and sweep of one recycle and connects the blocks, with no signatures. The machine was fully loaded, and a payout then made at most 128 fee outputs.
The CPU seconds are from alternating runs, and include about 0.6 s for deriving two addresses.

| UTXOs | CPU seconds before | After | Peak MiB before | After |
|---|---|---|---|---|
| 10,000 | 0.82, 0.84, 0.67 | 0.86, 0.86, 0.57 | 13 | 13 |
| 100,000 | 1.69, 2.17, 2.08 | 1.24, 1.04, 1.16 | 78 | 53 |
| 1,000,000 | one run, of 377 s on the clock | 6.64, 6.03, 7.38 | 580 | 332 |

The run of 377 s had a low priority, so it overstates the old CPU time. Without the fixed part, the step from 100,000 to a million now costs about 12 times as much, against a target of 11. We suspect the cache.
We have not measured a whole node, where signing adds far more work, in a straight line. We did not time the four changes apart; only the first touches the quadratic term.

The peaks include the store, which this benchmark keeps in memory: up to 90 MB of snapshot, and as much again of changes. A real node does not fit in 256 MiB either. With four devices and two producers, each kind peaked at 353 MiB
by the time that 170,000 of a million UTXOs had moved.

## A million UTXOs in 256 MiB

We had assumed that the recycle made that peak. It came in a node's first seconds, when it read the block that founds the vault: 356 MiB, of which the allocator kept 326. That block has 43 MB, which only the simulated Basalt allows.

| Change, each on top of the last | The example's peak, MiB | A device's peak as it starts, MiB |
|---|---|---|
| None but [funding ahead](funding-ahead.md), whose fuller blocks have more to undo | 374 | 356, on an older build |
| Sorted runs of up to 64 UTXOs replace the `BTreeSet`, whose nodes are up to half empty. | 364 | |
| The snapshot names an address once, so a UTXO takes 44 bytes in place of 90. | 318 | |
| Undo data does the same. The decoder also moves a transaction's outputs, where it copied them. | 226 | 281 |
| The table by outpoint takes 8 bytes in place of 16, and leaves out the few UTXOs of over 42 BTC. The decoder also allocates nothing until a transaction has come whole. | 211 | 240 |

A device then settled at 164 MiB. We stopped that run on its three cores after 260,000 UTXOs and a second handover. No node had passed 241 MiB, and the two devices that we sampled held 166 and 196.
The example, which also keeps its store in memory, is our evidence for the rest of a recycle. A mark in place of the count tells the new snapshot from a released one, so nothing migrates.

The example now mines only what fits in a block, so its times do not compare with those above. Without the fixed half second, a million UTXOs took 10.1 to 14.0 s of CPU, and 8.2, 10.9, 11.4 and 9.7 times as much as 100,000, in four pairs of runs on a busy machine.
Before, they took 29 and 45 s, or about 16 times as much. Funding ahead brought most of that, since it takes 62 blocks in place of 107. The other changes' effect on time is within the noise.

We did not try another allocator, or a form of outputs without a heap block for each script. The second would save about 50 MiB at the start, but only for a founding block that Bitcoin would refuse.

## Options that we did not build

- **A row for each UTXO** would need no snapshot, but a million random keys are what a copy-on-write tree does worst, and released stores would need a migration.
- **A tree that knows ranks** would count in logarithmic time. One walk for each block is a few milliseconds, which is not worth a new dependency in the books.

## What was checked

Whenever a custody test mines, the bench opens the books again from the store and compares them with those in memory. That covers the reorgs, lapsed sets and fetches of all its stories.
