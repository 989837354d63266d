# Does a payout cost more as history grows?

In two runs of twelve epochs the devices' CPU time for a block rose by about a sixth. We suspected the list of offices, which the books walk,
and were wrong.

## Most of it was the machine

The figure moves by a third or more with whatever else the host does. Epoch 0 is also the only one without a recycle, which makes it the
cheapest in every run, so it was a poor place to start from.

The machine has no counter of instructions. So we ran two networks at once on it (3d08e5c, 32 cores, busy), one old and one young, and sampled
eight devices of each with `perf` over the same 330 s:

| | Young | Old |
|---|---|---|
| Epochs | 1 to 9 | 28 to 37 |
| Withdrawals so far | 3,000 to 25,000 | 70,000 to 94,000 |
| Samples for each Larkspur block | 128 | 129 |
| Samples for each one in libsecp256k1, whose work has nothing to do with history | 6.9 | 7.4 |
| Share of the store, with its reads in the kernel | 3.4% | 4.7% |
| Of the allocator | 10.7% | 12.1% |
| Of `cosign`'s own code | 0.7% | 0.8% |

Both networks' figures rose together in those minutes: from 475 to 595 ms a block in the young one, and from 496 to 597 in the old.

## What is real

- **The store's tree outgrows its cache of 2 MiB,** so more lookups go to the operating system's. With a heap that has aged, that makes a device with six
  times the history 1 to 8% dearer, by the two ways of counting above. A tree's depth grows with the logarithm of its size. A larger cache would only put
  that off, at the price of memory in every node, so we left it.
- **Every signer set that was ever in office stays in memory,** and its address was then derived again at each start. A thousand of them took 6.2 MiB and
  0.34 to 0.64 s. At an epoch a day that is 2.3 MiB and a fifth of a second for each year. Loading them on demand would remove it, but every reader of
  the offices would then have to handle a failing disk. We have not done that.

Building a payout was 6.5% of a device's time. It reads the withdrawals that are not yet mined, and none before them.

## A year

Thirty-seven short epochs say little about a year, and at 100× speed a network would take almost four days to live one. So `larkspur history write` plays every part
in one process. [docs/performance.md](checks/earlier-figures.md#a-year-of-history) has the figures, from 22ac0ca.

### Writing it

A real `Chain` builds and validates each block, and a real `Custody` keeps the books. Each payout and sweep comes from the real builder, passes the signing policy, is signed with
MuSig2, and goes through Basalt's mempool and script interpreter. Both write to a node's store. The year took 24 minutes, and 41 of CPU, because of two shortcuts:

- Other threads work an epoch ahead. They draw the lottery, sign and check the requests, and derive the address of the set that those tickets will elect.
- The writer signs a seal for every block, but checks only one in twenty, and each that changes the office.

The history is a calm one. It has no fork, fault, void election, transfer or reference, and the market fee rate never moves. There are 32 producer keys, and every spend is by the key path.
The 38 deposits of a Basalt block share one memo, so a recycle moves about 150 UTXOs. Basalt's blocks hold nothing else, whereas a real empty node must also read a year of strangers'
transactions. The store is that of a node without keys or the search index. A signer also keeps up to 300 kB for each address that it signed for.

### Twenty-one nodes on one store

A payout needs eleven devices, and a copy of the year for each node would take 160 GiB. We weighed a federation of three, which would not be the payout that we want to measure, and
stores without their old rows, which would have needed a list of the tables to be kept up. Instead each test node starts with a sparse file. A page that it has not written fails its checksum, and
is then read from the shared original. That costs two more reads for an old page, so it counts against the year. `larkspurd` does not contain this code.

### What grew

**We expected the restart, or a walk over the offices, to be the trouble, and neither was.** A year adds about 0.2 s to a restart and 2.5 MiB to a node, as the thousand signer sets above had foretold.

**A node that was catching up outgrew its memory after only eight days of history.** It wrote to disk every one or two seconds, and in that time it took in thousands of blocks. Our first measurement hid
most of that, at 63 MiB, because it asked for the status twice a second and a node writes before it answers. Asked every two seconds, the node peaked at 77 MiB. It now also writes whenever
2 MiB are waiting, and peaked at 57 and 59. With the whole year it reached 64 MiB by the middle, and 67 in its last seconds, which is a miss. Of those, 23 MiB are
the pages of the program and its libraries, and the lab's `larkspur` is larger than `larkspurd`. Our one attempt to sync a `larkspurd` lost its cluster after 40 epochs, at 51 MiB, so we claim nothing for it.

**Catching up is bound by one thread.** About two fifths of its time go to checking signatures, and it takes 17 minutes of the hour allowed, so we did not spread it over the cores.
It writes 13 times the size of its store, most likely because requests and accounts are indexed by random keys, so that each commit rewrites thousands of pages. A slow disk would feel that, and we have not tried one.

**`larkspur audit` replays into a store in memory,** so its memory grows with history. We have not run it on a year.

**The disk grows by 21 MiB a day, for ever.** Seals that a new node does not need are 2.2 GiB of the year's 7.6. Pruning them would be the first saving, and we have not built it.
