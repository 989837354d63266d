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
- **Every signer set that was ever in office stays in memory,** and its address is derived again at each start. A thousand of them took 6.2 MiB and
  0.34 to 0.64 s. At an epoch a day that is 2.3 MiB and a fifth of a second for each year. Loading them on demand would remove it, but every reader of
  the offices would then have to handle a failing disk. We have not done that.

Building a payout was 6.5% of a device's time. It reads the withdrawals that are not yet mined, and none before them.
