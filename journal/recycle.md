# What a recycle costs

## The problem

Moving 8,000 coins takes about 100,000 signatures. Making and checking each once takes 5 s of CPU, and the target for the
whole job is twice that. All figures here are from a machine with 8 cores and nothing else to do.

## Measuring it was the harder half

We wanted the real processes, so that sockets, JSON and the reading of Basalt's blocks count. But at `--speed 100` the 35
signers use about 0.4 s of CPU for each Larkspur block, and a recycle lasts 130 of them.

| Try | Signers' CPU over the bare work | What was wrong |
|---|---|---|
| Take off an idle network's cost, fitted per second and per block | 5.3 | A few withdrawals kept the run going, and their payouts were counted too. |
| No withdrawals | 2.6 and 3.2, for two of the improved versions | The later version came out worse. An error of 5% in what is taken off is as large as the bare work, and a second recycle began meanwhile. |
| The pools slow down tenfold before the boundary | Three runs within 5% of each other | This is `larkspur bench recycle`. |

It is still a difference of two measurements. The part that is put down to following Basalt rests on a dozen plain producers, and
varied from 0.6 to 2.2 s.

## What we changed

| Commit | CPU of all signers, s | Over the bare work |
|---|---|---|
| de2f3a8, with the benchmark of d6aa36a | 17.3, 17.7, 16.5 | 3.7, 3.5, 3.3 |
| d6aa36a | 9.3, 9.5, 9.8 | 1.99, 1.89, 1.89 |

The changes were measured together, so we cannot say what each one brought.

- **One quorum is asked, and not all 35.** About 13 signatures go into a witness, so most of the signing was thrown away. A sweep
  is in no hurry: if the chosen signers have not all delivered after 500 ms, everyone is asked, and the roster stops counting on
  those who were late. Payouts still ask everyone at once, since a withdrawal waits for them and they have few inputs.
- **A pass that finds nothing to do rests for 3 s** and not half a second, unless a Basalt block comes. Each pass asks Basalt about
  8,192 coins, and the question is no longer built as a tree of JSON values.
- **A Basalt block is decoded as it arrives, and its witnesses are stepped over.** Every node used to hold the whole 4 MB and
  parse each witness, only to drop it.
- **A share's key is decoded once** and not for each of its 80 signatures. The bare work is timed with the same code.

## What is left

Those runs met the target with next to no slack, and [later ones](checks/baseline.md#its-timings-beside-5de4d3a) scatter more widely. In a profile of an earlier run, the threads that sign and check took 6.7 s where the bare
work took 5.1: they share a busy machine, and compute sighashes too. About 2 s goes to reading six full Basalt blocks at each of 35
signers. The backups still survey the coins, each at its own slow pace. We left that, since it is what lets them step in.
