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

### The runs

    RUST_LOG=node=debug,timeline=trace larkspur spread host hard-hours --epoch-blocks 60 --hours 0.8 --nodes 985 --speed 20 --share-derivations --seed 8421 …
    scripts/timeline LOGS_OF_EACH_HOST --from-height 48 --to-height 110

The machines were laid out as before. Each set its clock by the first machine's about once a second, which kept most within a millisecond. A round trip through the tunnels took 2 ms, and 3.8 ms at the 90th percentile.
*Before* is release 0.4.0. *After* has the changes below and [blocks that cost only what they hold](a-block-costs-what-it-holds.md), but neither the new surcharge nor the further connectors. The builds played three seeds in turn on the same machines.
Only the first run went on to its end, and every promise held. We stopped the others after five minutes, during a second recycle. All their withdrawals had been paid once and in order, and their closing books went unchecked.

| Seeds 8421, 8422 and 8423 | Before | After | Limit |
|---|---|---|---|
| Median over 30 to 46 payouts, ms | 69, 162, 122 | 149\*, 126, 98 | 14 |
| The same from block 70 on, over 12 to 28, ms | 68, 74, 83 | 137\*, 61, 69 | 14 |
| From the proposal until half the shares are made, ms | 7.1, 7.9, 5.9 | 5.7, 5.0, 5.7 | 1.5 |
| Median signing wait of a withdrawal, ms | 70, 168, 149 | 150\*, 79, 124 | 14 |
| Its slowest 1%, s | 19, 23, 36 | 8, 7, 63 | |
| Mean wait, blocks | 1.11, 1.17, 1.70 | 1.38, 1.44, 1.80 | |
| The least that one baton could reach | 1.11, 1.12, 1.67 | 1.36, 1.43, 1.75 | |
| From submission to depth 12, median minutes of chain time | 9, 11, 11 | 11, 9, 9 | |
| From submission until it is mined, likewise | 14, 18, 28 | 18, 18, 30 | |
| Its slowest 1% | 25, 27, 52 | 31, 32, 47 | |

\* Our script lost hold of three clocks in this run. The largest pool's ran 50 ms ahead, so each of its blocks waited that long for its slot.

**The target of 28 ms is missed.** Of the earlier 112 ms, about 40 went away once the clocks were set. The changes seem to save 10 to 15 ms more, but two pairs of runs on these machines cannot prove that. The waits in blocks and minutes follow from where Basalt's reorg and long gaps fell.

### When the machines finished each phase

The first two columns are seed 8422 from block 70 on. The third is the later build on the same machines with seed 8423 and **only the 35 signers** (`--nodes 20`), from block 48 on. Each cell says when half, 90% and all had finished, in milliseconds after the block.

| Phase | Before | After | After, with no other nodes |
|---|---|---|---|
| A signer follows the block | 5, 9, 10 | 5, 8, 11 | 5, 7, 11 |
| A member attests | 8, 10, 10 | 7, 9, 9 | 6, 8, 8 |
| The leader proposes the seal | 10 | 8 | 8 |
| A device prevotes | 14, 15, 21 | 11, 12, 14 | 11, 11, 11 |
| A device precommits | 26, 27, 28 | 20, 21, 24 | 14, 15, 15 |
| A signer has the seal | 36, 38, 42 | 32, 35, 52 | 21, 22, 25 |
| The coordinator proposes the payout | 35 | 32 | 21 |
| A signer has made its share | 42, 43, 46 | 37, 41, 42 | 26, 28, 29 |
| The coordinator has combined them | 56 | 44 | 33 |
| Basalt's acceptance is back | 71 | 58 | 45 |
| Any node follows the block | 43, 94, 314 | 53, 117, 265 | |
| Any node has the seal | 104, 155, 414 | 119, 178, 331 | |

| % of the time | Computing | Sending | Disk | Waiting for a core or a lock | Waiting for others |
|---|---|---|---|---|---|
| Devices, before | 8 | 18 | 1 | 2 | 71 |
| Devices, after | 7 | 9 | 2 | 2 | 81 |
| Members, before | 3 | 14 | 0 | 1 | 83 |
| Members, after | 3 | 14 | 0 | 1 | 82 |
| Devices, with no other nodes | 27 | 21 | 4 | 0 | 48 |

A few slow payouts weigh heavily in these shares.

### What we changed

We read single rounds step by step. No step computes for long: in a profile, planning a payout took 0.4 ms, judging it 0.5, and summing and combining 0.3 each. These machines take two or three times that. The waste was in the order of things.
The changes were measured together, since each is smaller than the difference between two runs. The last column has what stood on the path in the traced rounds of 0.4.0.

| What stood on the path | Change | It took |
|---|---|---|
| The coordinator judged its own proposal before it sent it. | It does so in the next step. | 1.5 ms |
| A small job ran before the messages of its step were handed over. | The messages go first. | not seen apart |
| A request for the next nonces and a report went out ahead of each proposal. Every signer made nonces and answered while it should have been signing. | Where payouts take under 75 ms, both follow Basalt's answer or that time. A payout that comes hard on another then needs a round trip for nonces. | 1 ms at each signer, and twice the packets |
| The first roll call after a seal makes every device sync its record, and came in the middle of the payout. | Devices call only every 40 ms after a seal too. An answer can then come that much later. | 1 ms. About 31% of shares met a sync before, and 27% after, so this gains little. |
| Gossip reached the sockets before the attestation beside it, and votes and blocks left in the order of the peers' names. | Direct messages go first. Votes go first to the leader, and a new block to the devices. | about 1 ms until the proposal |

Nothing leaves before its record is on disk, as before, and no message has changed. Two tests cover the order of the votes and the rest after a seal, and one the proposal that goes alone. The order within the driver and the network's thread has none.

### Why the last ones were last

- **Small members had no cores of their own.** With seeds 8422 and 8423 the first committee's quorum needed members that ran among the plain producers, with a fourteenth of a core. Until the handover, payouts then took 100 to 250 ms although every other share was made within 20. We first took that for lost packets. It is why the medians from block 70 on are lower.
- **Other tenants.** The host took up to a third of some machines' time, and a bare quorum waits for the worst device. On one set of machines it took up to 41%, and both builds needed 360 to 530 ms, so we threw those runs away. For the runs above we gave the quietest machines to the devices that stay up.
- **The payouts that are proposed seconds after their seals have two causes.** We looked at every wait of over a second in the six runs. Mostly the pending payout was full, and always so with the later build.
  The other cause is the staged reorg of Basalt. In a trial run it put the handover back into the mempool with sweeps on top, and Basalt asked 662,711 sat of a replacement that offered 248,338. [The ceiling](stormy-backlog.md#the-ceiling) then held new withdrawals for 12 s, until they were enough to pay that.
  Two more runs of 0.4.0 had such waits, of 19 and 23 s, just after their reorgs. We left that as it is, since a quicker eviction would pay three times the market. With few withdrawals they miss that block, which `a_withdrawal_is_in_the_next_block_although_a_reorg_has_returned_a_handover_with_its_sweeps` shows as an expected failure. The logs of the run at 687ac52a are gone, but it staged the same reorg.

### What stands in the way now

Without the other 965 nodes the wait is 45 ms, so they cost about 15, nearly all in the two rounds of votes. Their gossip of the block fills the tunnels and the cores that the signers share with them just then.
Of the 45 ms, 13 pass between the last signature and Basalt's answer. The simulated Basalt must take in a payout of a thousand outputs or more, which the limit of 14 ms left out. The other 32 are eight messages and three syncs, each of which waits for the slowest of up to eleven machines.

| Option | It would save, by estimate | Why not now |
|---|---|---|
| Propose the payout with the precommit, and have signers hold it until the seal | 5 ms | The members would still wait for the seal. A seal that stalls would also run the session's timers out, and get honest signers blamed. |
| Pass a block on before checking its requests | 1.5 ms | An honest device could be banned for a miner's bad block. |
| Gossip a block later | up to 15 ms here | Every miner would work longer on a stale tip. A real signer does not share its link with 27 other nodes. |

Together they would not reach 28 ms on these machines. At real speed, 60 ms make one withdrawal in 10,000 miss a block.
