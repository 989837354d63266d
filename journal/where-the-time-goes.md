# Where the main job's time goes, at full size

## The question for several machines

On one machine a thousand nodes share 32 cores, and a traced run there shows signers waiting for a core over half of the time. That hides what a real signer waits for.
With each of the 35 signers on a machine of its own, among 1,000 nodes, at 10,000 withdrawals an hour and through a recycle: how far is the signing wait from what messages and signatures need, and who is last?
And what gives way first under more load and more nodes? Thirty-six machines are the fewest that keep the signers apart.

## The runs

Each signer had two cores of its own machine. The 27 plain producers of that machine shared its other two, and Basalt and the clients had a machine of eight. Traffic went through tunnels that use the same cores, with a round trip of 2.1 ms and no loss.
Four devices and six pools were dead or hung, so each seal needed all 11 devices that were left. Every figure is from one run.

    RUST_LOG=node=debug,timeline=trace larkspur spread host hard-hours --epoch-blocks 160 --hours 1.5 --nodes 985 --speed 20 --share-derivations --seed 8401 …
    scripts/timeline LOGS_OF_EACH_HOST --from-height 146 --to-height 256

The machines' clocks drift apart by tens of milliseconds. Each measured its own against the first machine's every 15 s, and the script corrects for that. The nodes did not know.
The builds are dfec4f72, and cf938208 with the fix below. **Neither has consolidation, the new bids or enrolments.**

### How long it took, beside the limit

The time runs from the block that makes a withdrawal 12 deep until Basalt has accepted its payout.

| Run | Median, ms | Slowest 1%, ms | Limit, ms | Mean wait, blocks | The least that one baton could reach |
|---|---|---|---|---|---|
| One site, before the fix | 268 | 2,652 | 14 | 1.73 | 1.67 |
| One site, after it | 165 | 1,701 | 14 | 1.24 | 1.09 |
| Five regions 150 to 300 ms apart, before it, at `--speed 10` | 1,123 | 7,401 | about 900 | 2.02 | 1.91 |

The first two columns cover the 85, 79 and 24 seals that a payout followed, so the slowest 1% is the slowest one. The waits in blocks cover all withdrawals, and depend mostly on where Basalt's staged reorg and long gaps fell.

**The limit** is nine messages in a row: the block, an attestation, the seal's proposal, a prevote, a precommit, the payout's proposal, a share, the broadcast and its answer. At one site those take 9.5 ms. Some 60 signatures on that path take 3 ms, and two syncs 1.4.
Between regions, seven of them cross a link. A bare quorum needs the farthest region each time, which is 110 to 150 ms away.

Every promise held in the two runs at one site. We stopped the third during a later recycle, once all its withdrawals were paid once and in order.

### When the machines finished each phase

These are milliseconds after the block, as medians over the payouts. Each cell says when half, 90% and all had finished.

| Phase | Machines | One site, before | One site, after | Five regions |
|---|---|---|---|---|
| A signer follows the block | 24 | 33, 142, 215 | 59, 72, 80 | 118, 194, 235 |
| A member attests | 10 | 15, 198, 199 | 46, 80, 80 | 119, 216, 216 |
| The leader proposes the seal | 1 | 23 | 62 | 309 |
| A device prevotes | 11 | 72, 151, 203 | 66, 75, 80 | 411, 463, 469 |
| A device precommits | 11 | 207, 207, 209 | 87, 89, 91 | 607, 632, 643 |
| A signer has the seal | 24 | 223, 226, 246 | 105, 113, 147 | 785, 859, 900 |
| The coordinator proposes the payout | 1 | 224 | 106 | 773 |
| A signer has made its share | 14 | 232, 234, 245 | 113, 120, 128 | 879, 930, 937 |
| The coordinator has combined them | 1 | 248 | 138 | 1,107 |
| Basalt has accepted it | 1 | 268 | 165 | 1,120 |
| Any node follows the block | 990 | 46, 104, 269 | 70, 93, 363 | 207, 313, 450 |
| Any node has the seal | 990 | 273, 298, 395 | 162, 200, 449 | 954, 1,058, 1,307 |

### What the machines did meanwhile

Each step of a replica, each job and each sync logged its time on the clock and on the processor. "Sending" is the CPU time of all other threads, which the network's dominates, so the clients' calls and Basalt's polls are in it too.
A bare quorum waits for its last device, so these shares run to the acceptance and not to the 90%.

| % of the time | Computing | Sending | Disk | Waiting for a core or a lock | Waiting for others |
|---|---|---|---|---|---|
| Devices at one site, before | 18 | 10 | 1 | 4 | 67 |
| Devices at one site, after | 21 | 10 | 3 | 8 | 59 |
| Members at one site, after | 11 | 4 | 0 | 3 | 81 |
| Devices in five regions | 7 | 8 | 1 | 1 | 83 |
| Members in five regions | 3 | 3 | 0 | 0 | 93 |

The table of phases says for what they waited: at one site mostly for the last device to follow the block, and between regions for messages. Computing includes the sweeps that were signed at the same time.

### Why the last ones were last

- **A clock that was a few milliseconds behind cost up to 250.** We expected sweeps or gossip to be the cause. But only the two largest pools' blocks were late, each device by a delay of its own that repeated every 250 ms. Those pools' clocks were 12 ms ahead.
  A block whose slot has not begun is parked, and parked blocks were tried again only at the next tick. No run on one machine could show that. **A node now wakes when the slot begins,** and also tries again as soon as its Basalt has caught up with a block.
- **What is left of that is the skew itself.** By the second run those pools were 65 and 69 ms ahead, and device 14 was 17 behind. It was last in 59% of the rounds, at 80 ms. So the fix gained more than the two medians show.
- **After the prevotes no machine is last for long.** The steps take 6 to 15 ms each where a message takes one. The last device spends about two thirds of such a tail computing or waiting for a core, beside sweeps and 55 requests a second.
- **The slowest payouts waited for Basalt.** In the slowest, the simulated Basalt took 1.5 s to accept 1,922 outputs while it served a thousand nodes. A real signer has a server of its own.
- **Between regions it is distance.** Device 9 prevoted last in 88% of the rounds, from the farthest region.

## Pushing further

| | 100,000 withdrawals an hour, 1,000 nodes | 3,000 nodes |
|---|---|---|
| Flags of `hard-hour` | `--load 40 --epoch-blocks 50 --hours 0.6 --speed 10 --seed 8403` | `--load 4 --epoch-blocks 40 --hours 0.4 --nodes 2985 --keys 3000 --speed 5 --seed 8404` |
| From the block to the seal at half the signers, ms | 108 | 161 |
| To Basalt's acceptance, median and slowest | most payouts were full | 252 and 593 ms |
| When half, 90% and all nodes follow a block, ms | 1,551, 4,344, 11,360 | 178, 327, 2,040 |
| Seals in round 0 | all 104 | all 61 |
| Mean wait, and the ideal payer's, blocks | 3.86 and 3.79 | 1.00 and 1.00 |

We stopped both before they had finished. Nothing had been paid wrongly.

- **Under ten times the peak, the baton gives way first,** as it must at 2,940 payments a block. Larkspur's blocks were full at 1,000 requests, and seals were no slower. At a backlog of 33,232 the price passed what clients offered, and 34,001 requests waited unrecorded.
  The price counts payments only once they are buried, so it stays up for an hour after the queue has begun to drain.
- **Plain nodes give way next.** At this speed each checked 280 requests a second with a fourteenth of a core, and fell seconds behind. The signers did not wait for them.
- **Three times the nodes cost the signers little.** The clocks were by then up to 170 ms apart, and that explains 120 ms of the 252.
- In the flood, a follower gave `awaiting_signatures` as the cause of the delay while a full payout was pending. That build lacked [the change to what a node blames](stormy-backlog.md), and we did not play the flood again.

## What stands in the way

Between regions the wait is within twice its limit. At one site it is twelve times the limit, or six without the clocks' skew. At real speed, 165 ms make 0.03% of withdrawals miss a block. The baton's ceiling and the bids cost far more: 0.06 to 0.15 blocks over the reachable wait in these runs.

| Option | It would save | Why not |
|---|---|---|
| Follow a block up to one slot early | the skew, 80 ms here | A miner that always sends early takes each slot that it shares with another, whose ticket is then lost and does not even count as an orphan. A miner with half the hashrate would take about 1 in 60 of the others' blocks. |
| Propose the payout with the precommit, and send precommits to the members too | one message of seven, or 140 ms between regions | Each precommit would go to 20 more peers, and nodes of 0.3.0 would not take part. |
| Give sweeps a lower priority than the replica | some of the 8% that devices wait for a core | A machine that is always busy might never finish a recycle. |

## The same run on the final code

We played the run at one site again at 687ac52a, once, with the same command, seed and machines. This build has consolidation, the new bids and enrolments. The clocks were up to 43 ms apart.

| Run | Median, ms | Slowest 1%, ms | Limit, ms | Mean wait, blocks | The least that one baton could reach |
|---|---|---|---|---|---|
| One site, at 687ac52a | 112 | 2,900 | 14 | 1.476 | 1.474 |

The first two columns cover 78 payouts. The p99 wait was 3 blocks, as was the least that one baton could reach. The ideal payer's was 2, because it may use the empty blocks of the staged reorg. All 356 seals came in round 0.
The recycle took 5 blocks where space allowed 3.

| Phase | Machines | When half, 90% and all had finished, ms |
|---|---|---|
| A signer follows the block | 22 | 9, 16, 24 |
| A member attests | 11 | 9, 15, 19 |
| The leader proposes the seal | 1 | 13 |
| A device prevotes | 11 | 18, 23, 29 |
| A device precommits | 11 | 42, 45, 50 |
| A signer has the seal | 22 | 64, 69, 79 |
| The coordinator proposes the payout | 1 | 61 |
| A signer has made its share | 14 | 69, 81, 89 |
| The coordinator has combined them | 1 | 100 |
| Basalt has accepted it | 1 | 112 |
| Any node follows the block | 990 | 51, 115, 380 |
| Any node has the seal | 990 | 139, 200, 479 |

| % of the time | Computing | Sending | Disk | Waiting for a core or a lock | Waiting for others |
|---|---|---|---|---|---|
| Devices | 16 | 13 | 3 | 5 | 62 |
| Members | 7 | 4 | 0 | 2 | 86 |

**The code did not become quicker.** Signers followed the block 56 ms sooner than in the second run, which is about what the smaller skew of the clocks explains. From then until Basalt's acceptance took 88 ms, against 85. The wait is eight times its limit.
In the three slowest rounds the seal came within 360 ms, and the payout was proposed 0.9 to 2.6 s after it. In the slowest, over 2,940 withdrawals were unpaid, so we take it that the pending payout was full. We did not trace the other two.

The oracle held every promise over 15,657 withdrawals, with no probe running. **The checker failed one of its 32 lines,** because Basalt's block 0 is larger than Bitcoin allows. The lab writes that block to hold the vault's 24,000 opening UTXOs, so it says nothing about the nodes.

## The question after release 0.4.0

Each step from a block to its payout took 6 to 25 ms where a message takes one, and one machine cannot say why, because there the signers wait for each other's cores.
With each signer on a machine of its own again, and with the clocks kept in step this time: which part of each step is the network, which is work that stands before a send, and which is a queue?
And how much of it do the changes below take away? The same 36 machines are the fewest that answer it.
