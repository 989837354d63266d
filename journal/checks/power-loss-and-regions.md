# Two questions that one machine cannot answer

## Does a real loss of power lose anything that was confirmed?

On one machine a killed process leaves its unsynced writes in the page cache, so only the simulation and the store's own tests lose them. Do the new store and the signer's record keep all that was confirmed when
machines really lose those writes under load, some and then all at once?

Five machines are the fewest that answer this. One runs Basalt and the clients. The nodes need four, so that losing one leaves 11 devices.

**Nothing was lost.** At 58308ab1, 15 devices and nine producers ran as `larkspurd` with separate signers, on virtual machines of four cores whose disks were held to 3,000 operations a second.
They carried 10,000 withdrawals an hour at 40× speed, with deposits by memo and by address, through three recycles. The seed was 5601, and the probe questioned all 24 nodes.

In six minutes the power failed ten times: twice at one machine, twice at two, and six times at all four. One of those came 12 s after the restart from the one before.

| Check | Result |
|---|---|
| The lab's oracle | All 47,855 withdrawals were paid once and in order. |
| The checker | Every line held, over 558,003 answers about requests and 192 returns of a node. |
| Each record against its anchor | In all 113 cases the disk had every write that the anchor had. |
| The nodes' logs | No warning concerned a store, and no node raised an alarm. |

These machines lose their unsynced writes but keep their memory, so the anchor was a witness of what each device had signed. [A script](../prototypes/record_against_anchor.py) compared the two before each restart, and then deleted the anchor as a reboot would.
The disks never tear a block of 4 KiB, and any sync saves all creations and renamings of files. So this run could not have found a missing sync of a directory, or a torn write.

The mean wait was 3.3 blocks, against the ideal payer's 2.1.

## What is the wait across five regions, among 1,000 nodes?

On one machine the signers share their processors with a thousand other nodes, and the lab's delays lose no packets. With signers on their own processors in five regions 150 to 300 ms apart, and 1% loss,
what is the wait in the hard hour, and when a region is lost at peak?

We used ten virtual machines of eight cores, two in each region, with packets of 1,500 bytes. Each of the 15 devices and the 20 large pools had a core to itself, and the other 965 producers shared 40.
Basalt and the clients had an eleventh machine, with no delay to any region. Traffic went through tunnels that use the same cores, and the machines' processors differ.

    larkspur spread drive hard-hour --epoch-blocks 80 --hours 0.8 --nodes 985 --speed 10 --share-derivations …

The hard hour has a bare quorum, so losing a region in it would simply stop the seals. The second run therefore had the same traffic with everyone up. One region, with three devices and four pools, was cut off silently
from everything for 160 s, from about the end of the election. Each run was played once, at 58308ab1. The oracle and all 30 lines of the checker held in both, with the probe on 21 nodes.

| | The hard hour, seed 5602 | A region is lost, seed 5603 |
|---|---|---|
| Withdrawals measured | 2,085 | 2,085 |
| Signing wait: median, mean and longest, s | 1.54, 1.79, 3.76 | 1.23, 1.39, 2.48 |
| In the first block, at 10× speed | 94.0% | 97.4% |
| Longest wait, blocks | 2 | 2 |
| Seals in round 0 | 87% | 96% |
| A block's spread: median and p99, ms | 292, 657 | 195, 657 |
| Peak memory of a device and of a producer, MiB | 134, 56 | 133, 56 |

At real speed those mean waits would make 0.3% and 0.2% miss a block.

### One seal in eight needed another round

The lab's regions, which lose no packets, had 99% or more in round 0. A leader had a fixed 400 ms to propose, and TCP needs a round trip and 200 ms to replace a packet. With a bare quorum, one device that gives up spoils the round.

A device now times how long it takes from its prevote to the seal, and waits three times the median of its last five, between 400 ms and 1 s. Nothing changes while that time is under 133 ms.
We compared the factors in `seal/tests/agreement/far_apart.rs`, with three seeds of 150 seals, round trips of 240 to 300 ms and 1% loss.

| The wait for a proposal | Seals after round 0, with four devices down | Mean time for a seal, ms | A seal whose leader has died, ms |
|---|---|---|---|
| 400 ms | 15, 12, 20 | 933 to 970 | 1,232 to 1,256 |
| **Three round trips** | 0, 0, 0 | 844 to 855 | 1,668 to 1,702 |
| Four round trips | 0, 0, 0 | 844 to 855 | 1,826 to 1,857 |

So distant devices gain 0.1 s on the mean seal, and lose 0.45 s each time that a leader dies.

Our first model only delayed single messages, and 87% of its seals failed round 0. It let a precommit overtake the delayed prevote, which TCP does not. With links that keep their order, the model's 10% is close to the 13% that we saw.

### An earlier run of that size

At 47f4ddf, 1,000 nodes ran on 36 machines of four cores, in three sites 80 ms apart, at 30× speed. The p99 signing wait was 616 ms, which met its target of 741. The first block took 98.08%, which missed 99.0%, and the p99 wait was 2 blocks.

## Both questions again, at 4a0445d1

The store's pages, gossip, roll calls and the wait for a proposal all changed after 58308ab1, so those answers no longer covered the code. We repeated each run once, on the same numbers of machines and under the same conditions.

### Losses of power

**Nothing was lost.** We played [the scenario](../prototypes/power-losses.json) with seed 5611. The power again failed twice at one machine, twice at two, and six times at all four, once 12 s after a restart.

| Check | Result |
|---|---|
| The lab's oracle | All 47,720 withdrawals were paid once and in order, and all 1,779 payments to deposit addresses were credited. |
| The checker | All 30 lines held, over 572,002 answers about requests and 192 returns of a node. |
| Each record against its anchor | In all 112 cases the disk had every write that the anchor had. |
| The nodes' logs | No warning concerned a store, and no node raised an alarm. |

The mean wait was 1.29 blocks, against the ideal payer's 1.18. These disks still cannot tear a write or lose a renaming.

### Five regions

The oracle and all 30 lines of the checker held in both runs, with the probe on 21 nodes. The ten round trips were 150, 150, 175, 200, 225, 225, 250, 275, 300 and 300 ms. We had not written down those of the first runs, so they may have differed within that range.

| | The hard hour, seed 5612 | A region is lost, seed 5613 |
|---|---|---|
| Withdrawals measured | 1,947 | 1,991 |
| Signing wait: median, mean and longest, s | 1.48, 1.56, 3.10 | 1.15, 1.14, 1.44 |
| In the first block, at 10× speed | 97.79% | 99.25% |
| Longest wait, blocks | 2 | 2 |
| Seals in round 0 | all 204 | all 295 |
| The recycle, and what block space allowed, blocks | 6, 4 | 3, 3 |
| A block's spread: median and p99, ms | 292, 657 | 195, 438 |
| Peak memory of a device and of a producer, MiB | 133, 52 | 134, 51 |

The model was right that the longer wait for a proposal keeps every seal in round 0. The hard hour's mean wait fell by 0.23 s, but it is still 0.06 s over the 1.5 s that we aim for on links without loss.
At real speed these waits would make 0.26% and 0.19% miss a block. Only six and three payouts were mined in the peaks, so the shares are mostly luck. We did not trace why the first recycle took two blocks more than it needed.
