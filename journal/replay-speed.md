# The speed of a replay

A node that checks every block from genesis took 7 to 10 s for each busy day on release 0.3.0, and more with each day. The target was 2.5 s on four cores, at any age. **The cost no longer grows over ten days, but we missed the target.**

## What changed

- A reference is looked up once in place of twice, in [the list's index](list-of-references.md), on the threads that check signatures. Runs never change, so a block carries the number of runs that lack its references, and the replica searches only newer ones.
- Up to five old Basalt blocks are on their way at once, and the port for peers asks for them in one round trip. We did not measure this alone. Our histories have small blocks and a server on the same machine, where it should gain nothing.

## The histories

`larkspur history write --busy` gives each day 100,000 named withdrawals, and 20,000 deposits that are each watched, paid to an account's own address and forwarded. There are 100,000 accounts. A day takes about 20 s to write.
Signing each forwarded input by MuSig2 would have taken an estimated 48 s more, so the writer adds up the signers' secrets. Basalt still checks every signature.

`--aged-days 1826` first writes 183 million references and 10 million empty accounts directly. `--released-rules` writes a history from which release 0.3.0 can go on.

## The figures

Every run was made once, while other builds and tests kept the load average of 32 cores between 60 and 125. The node seldom had more than two of its four cores, so the times by the clock say little. A signature took 56 to 68 µs.

| Build, and how it ran | History | CPU time for each day | By the clock | Memory |
|---|---|---|---|---|
| 0.3.0, by `history measure` | 4 real days, under its own rules | 15.0 s | 13.2 s | 85 MiB |
| The list, by `history measure` and under `perf` | 4 real days | 15.7 s | 10.2 s | 98 MiB |
| All changes, by [a script](prototypes/replay_alone.py) | 1 real day | 10.3 s | 5.7 s | 77 MiB |
| The same | 10 real days | 12.9 s | 8.4 s | 104 MiB |
| The same, twice | 1 real day on five years that were written directly | 20.7 s, 20.5 s | 8.5 s, 12.8 s | 91 MiB |

The script starts only Basalt, a node with the history and an empty node, all on the same four cores, and stops when the last seal has arrived. `history measure` also waits until the node is ready, beside 20 others. So only rows of one kind can be compared.

The ten days took 11.3, 12.2, 12.7, 13.9, 15.2, 12.6, 13.7, 12.7, 12.8 and 12.1 s of CPU time. At five years, about 6 s of the day went to the merges that follow a load and happen once, which leaves about 14.5 s.

**At four days we cannot show any gain in CPU time over 0.3.0.** Its lookups are still cheap at that age. The gain that we can show is at five years, where we have no figure for 0.3.0, and in the replica's thread. That thread has 24% of the time, where an earlier profile of 0.3.0 at 20 days gave it 39%.

## Where the time goes

This is the profile of the second row.

| Thread | Share | What it does |
|---|---:|---|
| Checks | 38% | Signatures |
| | 22% | Mostly reading accounts from the store. References are about 3%. |
| Replica | 24% | Executing blocks, the tables, the books and the deposits. No function has much over 1%. |
| Store | 8% | Checkpoints and merges |
| Addresses | 6% | The epoch's address, and those of the watches |

Four cores give 10 s of CPU time in 2.5 s. On a quiet machine the signatures alone take 4.9 s. So the target needs the rest to fall by a third and every core to be busy, and the replica's thread to take under 2.5 s where it took 3.7.

- The 100,000 accounts take turns, and the cache holds 57,000, so every one is read from the store. Real traffic favours a few accounts and would miss less.
- Batch verification would about halve the signatures' cost, but the `secp256k1` crate does not offer it.
- Transposing a page's bytes has 4% of the time. We tried moving squares of eight bytes a side in registers. A page of 5 kB then took 2.6 µs in place of 1.6, so we kept the plain loop.
- The node that served the ten days used 5 s of CPU time for each. It was [searching for deposits](checks/five-years-measured.md#what-stands-in-the-way).
