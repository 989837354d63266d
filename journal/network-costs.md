# What the network costs when nobody withdraws

[The second round](#the-second-round) replaced the rounds of gossip and the whole blocks that the first sections describe. [The third](#the-third-round) counted the bytes of each kind of message.

## The problem

A device of release 0.1.0 used 7% of a core, sent 44 kB and woke 750 times a second while nothing happened. One eager reader at each of 24 nodes took it to about 30%, and a full mempool to 300 kB a second.

A profile of the hard hour at 15× speed, on 45 processes, showed no hot function. Network threads had 49% of the samples and replica threads 33%. The kernel had 28%, the allocator about 8%, and signatures under 10%.
So the cost is in messages and wakes, at roughly 100 µs each with cold caches. Every change below sends fewer, or sends them together.

## The changes

| Change | Before | After |
|---|---|---|
| Deadlines | A signer checked all its timers every 25 ms. | Each part names its next deadline, and a tick every 250 ms does what is in no hurry. Custody still ticks every 25 ms while it signs, since a round has a dozen timeouts that depend on each other. So does a node that is not ready, and a hostile one. |
| Statuses | Signers sent each other 2.5 a second, each at its own moment. | All go once a second and together. Only a device that claims an older seal is told every 400 ms. A signer counts as live for 2.5 s instead of 2, so that one lost status changes nothing. |
| One device is asked | A node kept to the first device that had answered, and each of those called all the others 100 times a second. | Of the devices that are about equally near, nodes ask the one in the middle seat. They try a better seat ever more seldom, since a hostile device could stall each try. |
| One rate of roll calls | | A device adds 10 ms to its gap for each other device that keeps calling, up to 100 ms. |
| Offers by tag | A node sent one peer 1,000 whole requests every second. | It sends 8 bytes of each signature, and the peer asks for what it lacks, once. A peer that needed nothing of a full offer misses up to seven turns. |
| Rounds of gossip | Each request crossed each link in a packet of its own. | A busy node passes requests on every 100 ms. A quiet one does so at once. |

A tag is part of the signature and not of the id, because a request that is signed again with a higher fee keeps its id, and only these offers spread it.

## The figures

`larkspur bench serving network --seconds 6`, three runs of each side in turn on a quiet machine, with 24 producers on 10 cores and 200 on 22. The sides are 4cb5b7f1 and the first five changes, before the fix to the tries that is described below.
Each phase isolates one or two changes: idle has the deadlines and the statuses, the readers have the two about roll calls, and the mempool has the offers.

| A device | 24 nodes, before | After | 200 nodes, before | After |
|---|---|---|---|---|
| Idle, % of a core | 2.4, 2.0, 2.6 | 1.3, 1.5, 1.3 | 3.5, 3.1, 3.6 | 1.8, 1.9, 1.8 |
| Idle, kB sent a second | 24, 24, 24 | 14, 14, 13 | 40, 38, 39 | 22, 22, 21 |
| Idle, wakes a second | 263, 258, 259 | 148, 157, 147 | 334, 336, 342 | 196, 185, 189 |
| Eager readers, % of a core | 23, 21, 26 | 4.4, 4.5, 4.4 | 39, 38, 40 | 6.9, 7.4, 7.3 |
| Their median read, ms | 10, 10, 10 | 52, 100, 60 | 20, 20, 21 | 100, 100, 100 |
| Full mempool, kB sent a second | 842, 604, 570 | 96, 120, 134 | 1,134, 1,096, 862 | 773, 715, 1,195 |

The last row is not the steady state. Six seconds are too few for 20,000 requests to reach every node, so it includes their first spreading, and most of all with 200 nodes.

With the tries fixed and the rounds added, 2fe61afd gave [the manual's figures](../docs/performance.md). The readers' median call fell to 21 ms with 24 nodes, which suggests that two devices were still being asked.

We played one hard hour on each of two builds, side by side on 12 cores each, with `--epoch-blocks 300 --seed 527`. The later build has all other work since the release too, so we have no figure for the rounds alone.

| | Release 0.1.0 | 2fe61afd |
|---|---|---|
| CPU time of devices, members and other producers, s | 459, 369, 618 | 363, 308, 479 |
| Signing wait, mean and p99, ms | 65, 180 | 55, 114 |
| Wait to be recorded, p99, blocks | 2 | 4 |
| Paid in the first block, % | 99.6 | 97.8 |

That saves a fifth, and not the half that we wanted. We expected the rounds to save more, and have not profiled since. The bytes that nodes send did not fall, so whole blocks and each device's own copy of a seal are the next suspects.
The rounds are the likely cause of the longer wait to be recorded: at 100× speed each is a third of a block, and at real speed a 300th. Of the 224 withdrawals that missed their block, 193 were held by sealing. One run cannot show whether that is luck.

## The hard hour on 32 cores

To tell luck from harm, we played `larkspur bench hard-hour --epoch-blocks 300` on the release (4e7d5a0f) and on 58cc66d9 in turn, one run at a time on 32 quiet cores. The seeds were new, and all six runs exited with 0.

| Seed | Build | First block, % | Signing wait: mean, p99, longest, ms | Recording wait: p99, longest | Recycle, blocks | vB a UTXO | CPU of devices, members, producers, s | Late, by cause |
|---|---|---|---|---|---|---|---|---|
| 731 | Release | 99.07 | 40, 135, 1,299 | 2, 4 | 5 | 273 | 445, 344, 565 | not reported |
| 731 | 58cc66d9 | 99.23 | 34, 83, 98 | 4, 5 | 4 | 273 | 366, 291, 477 | 76 sealing |
| 732 | Release | 99.62 | 47, 180, 1,009 | 2, 4 | 4 | 279 | 488, 416, 580 | not reported |
| 732 | 58cc66d9 | 99.99 | 39, 90, 128 | 3, 6 | 4 | 274 | 392, 350, 506 | 1 crowded out |
| 733 | Release | 99.64 | 41, 121, 382 | 3, 5 | 4 | 300 | 460, 380, 554 | not reported |
| 733 | 58cc66d9 | 99.21 | 36, 68, 124 | 4, 4 | 4 | 296 | 367, 319, 464 | 19 sealing, 59 signing |

Every run had a p99 wait of 1 block and a longest wait of 2, over about 10,000 withdrawals.

- **The fall in the first block's share did not recur.** The means are 99.44% and 99.48%. A payout carries dozens of withdrawals, so one or two that just miss a block decide a run's share. We did not repeat the run on 12 cores.
- **The longer recording wait did,** by one or two Larkspur blocks on every seed. We still blame the rounds, and still have not run without them. If they are the cause, the cost at real speed is at most 100 ms a hop against blocks of 30 s, so we kept them.
- **The peak memory of the nodes rose.** A member's went from 51 to 54 MiB up to 58 to 60, and another producer's from 49 to 52 up to 53 to 56.

The manual's earlier figures were from 765a2c68 on seeds 111 to 113: p99 waits of 2, 1 and 1 blocks, p99 signing waits of 88 to 109 ms, and about 245 vB a UTXO. The vB are higher now on both builds, and we have not looked for the cause.

## The trade-off

Sharing one rate makes a read slower when several devices are asked without pause: up to 100 ms instead of 10. We took that over a third of a core at every device, which anyone could cause with 15 connections.
With 200 nodes it cannot be avoided, since most plain producers know just one device, and ask that. A device that is asked now and then answers at once.

## What we rejected without building it

| Option | Why not |
|---|---|
| One word for all the calls that wait at a device | It saves a signature of 38 µs, and none of the two messages around it, which cost several times that. Collecting calls would also delay each. |
| Members ask eight devices themselves | That is 1,000 messages a second at each device. |
| A count of hops in the status, so that plain nodes go round the devices | It would show which nodes are members. |
| A short status that says "as before" | The tests' liars rewrite whole statuses, and would have had fewer to rewrite. It would save about half of what an idle device sends. |
| Every node gossips a batch of its own | [We had tried that](gossip.md#batching-requests-at-every-hop-tried-and-dropped). Holding back gossipsub's verdict keeps each request's id, so duplicates still stop at the network's thread. |

Blocks are still sent whole, although a peer's mempool has nearly all their requests. With full blocks that is most of what remains.

## Wrong guesses

- **Nodes would soon agree on a device.** A node tried a better seat after 16, 32 and 64 roll calls, in no order. But while the nodes were scattered, each had only ten roll calls a second, so the benchmark ended first and its reads took 50 to 100 ms. The first try now comes at once, and goes to the best seat.
- **The last round trip shows how near a device is.** It includes that device's gap, so nodes would have fled from a busy device to an idle one. They compare the quickest answers.

## What the new timing did to the simulation

Message delays and Basalt's blocks come from one random stream, so a change in the number of messages redraws every story. Two such draws failed five and at least five of 328 stories, and only one story failed in both.
To tell luck from harm, we ran the failing stories under other draws.

| Story | Cause | What we did |
|---|---|---|
| `nor_does_it_close_the_emergency_path_if_the_third_device_never_returns` | **A real race.** One founder made the other two devices informed before they had founded. They signed its payout, so Basalt showed a signature, and neither could found any more. Of 15 devices, five to seven founders could do the same. | A device with a founding mark is not informed before the first seal or a deadline. |
| `a_hostile_minority_adds_some_seconds` | It failed five of six draws **before** our changes, with longest waits of 2.7 to 5.1 s against its limit of 3 s. Two Basalt blocks often fall within one wait, and devices then rightly sign a padded payout. With our changes the longest waits were 3.0 to 4.2 s. | We put its Basalt blocks 3 s apart, and **its limit was still missed** in five of six draws, by up to 420 ms. The spacing hid [a real fault](checks/tests-that-failed-by-chance.md#stories-that-depend-on-their-draw), and is gone again. |
| `a_pledge_that_has_outlasted_the_emergency_binds_a_new_disk` | It failed five of six draws. The next set's deadline was no later than the first, or the leader still held attestations and sealed the pledged block. | It stages both conditions, and passes four of four. |
| `a_payment_whose_node_was_wiped_is_credited_once_it_is_announced_to_another` | It failed three of six. The payment was forwarded, but no announcement was counted. We infer that the random host was a block behind, and took only the address. | It announces to a node that is at the tip, and passes four of four. |
| `the_old_disks_of_both_layers_do_not_undo_a_seal_whose_payout_is_pending` | The devices stayed cold. We infer that their operators vouched for a seal that the one intact disk had not received. | It waits for that seal, and passes four of four. |

That story's 3 s are no bound of the design. We guessed that each Basalt block restarts the honest devices' wait, and carried the wait over, which changed nothing. A trace of its first 14 s showed that no honest device steps in at all.
We take it that they believe the four leaders' reports that they are signing, which buy 1.5 s each. The gang pays before that, and so is never doubted. The wait is then whatever the attackers choose, up to about 6 s beyond the seal.

Three more failed in the first draw alone, and we did not find out why.

- `nodes_answer_after_the_deadline_although_the_survivors_are_locked_and_nobody_withdraws` saw more payouts than its one.
- `nor_does_a_lock_whose_block_a_miner_evicts_once_the_device_has_checked_it` could not evict its block, and then passed 12 of 12.
- `a_device_whose_clock_stays_behind_seals_no_rival_while_the_producers_pause` got no seal within a minute at its end. That also happened in one of 12 other draws, with the restored device still waiting for a buried payout.

Basalt should get a random stream of its own, so that a change to the messages leaves its blocks alone.

## Attacked independently

Someone who wrote none of these changes made one attempt to break them, by reading alone. It found no break. The times below are worked out from the constants, and were not measured.

| Attempt | Outcome |
|---|---|
| Make an answer rest on a word that is older than its question. | It fails. Only whom a node asks and how often has changed. A ticket still belongs to a roll call that begins after it, only the node's own challenge confirms it, and the node checks all eight words itself. The one device that is asked only carries them. |
| Stop roll calls from the seat that all nodes prefer. | It only delays them. A silent device is late within about 750 ms, and goes to the back of the line. If several take turns, a node asks all its other peers after 1.5 s, which is half of a client's patience. |
| Slow them from that seat. | **It works, within a bound.** A device that has once answered quickly keeps its place while it takes up to 200 ms longer, since honest spacing looks the same. Every node that is linked to it then waits that long for each read, and before this change would have turned to a quicker one. It can also fall silent again after each try that it wins. Seals and payouts do not ask it. |
| Use up the shared rate by calling without pause. | Each such device adds 10 ms to the others' gap, which never exceeds 100 ms. A stranger's call is not counted. |
| Hide a request behind another with its tag. | A tag is 64 bits of a signature's nonce. Matching one of 25,000 waiting requests takes about 2^49 tries, and gossip does not use tags at all. |
| Keep a request from being offered. | A peer's backoff affects only that peer. But **whoever keeps 1,000 requests waiting makes all honest peers back off,** so a request that gossip missed can wait up to eight times as long for its offer. With 25 parts, each peer is offered it once in 200 laps, although different peers get it at different times. |
| Fill memory, or get much for little. | An offer is charged for the scan of the mempool, is answered with no more tags than it had, and leaves nothing behind. A peer gets at most 1,000 requests for each offer that it was made. A round of gossip leaves at 64 messages. A peer still has four waiting challenges at most. |
| Stall a node by a deadline that nobody names. | Every step does all that is due, and the tick is always among the deadlines, so a missed one costs 250 ms at most. A member that is also a device repeats its attestations only so. |
| Make a node spin on a deadline in the past. | Those of sealing and downloads are left out once they have passed. Each of the others is renewed or dropped by the step that it causes. |
| Use the late founder's rule. | It only withholds a permission, and ends at the first seal or a deadline. Such a device can still found, or be made warm by witnesses or its operator. |

## The second round

We set out to undo the longer recording wait, to halve the hard hour's CPU, and to meet the two targets for traffic. **The three targets are still missed, and the recording wait is not back at 2 to 3 blocks.**

### The profile and the floor

We sampled call stacks during `larkspur bench hard-hour --epoch-blocks 120 --hours 1` on 58308ab1, on a busy machine. That run is half as long as the usual one, has a quarter of its requests, and derives as many addresses.

| Threads | Seconds, of 499 | Their largest parts |
|---|---|---|
| Network | 155 | 43 in `send`, `recv` and `epoll_wait`. The rest is spread over libp2p. |
| Deriving addresses | 144 | Aggregating keys, and hashing the tree |
| Replica | 128 | 35 for signatures, 11 for waking, and 4.6 for reading one credit at every step |
| The nodes' main threads, Basalt and the lab | 43 | |
| Signing | 19 | |

In the usual run, about 70 live nodes each check 11,400 requests and 650 seals of about 15 signatures, and the devices check votes too. That is 1.7 million signatures at 45 µs, or 80 s.
Three addresses at each node take about 90 s at today's speed, and signing and Basalt 20 s each. So the floor is about 210 s, under a quarter of what we use. The rest is mostly packets and the wakes that they cause, in no hot function.

### The changes

| Change | Why |
|---|---|
| **Rounds in the replica.** A node passes 32 batches on at once, and after that gossips one batch of its own every 500 ms, without what blocks have recorded. A full batch never waits. | The old rounds shared packets, but still sent a frame for each request on each link. At real speed the usual peak never makes a node wait. The simulation now runs the rounds too. |
| **Express.** A busy node also sends its clients' requests towards one device, which sends them to all members every 30 ms. | Members mine 97% of the blocks. Gossip needs several packets for each node to be quick, and a hub needs one for each member. Gossip still carries everything, so nobody has to trust the hub. |
| **No refusals of short messages.** | Gossipsub sends IDONTWANT to its whole mesh for any message over 1,000 bytes, and does so before it checks for a duplicate. So each copy of each seal and block caused a packet to every other mesh peer. |
| **One credit is kept in memory.** | Every step read it from the store. |
| **Tables for key aggregation, and hashes without buffering.** | All coalitions share 35 keys, and every hash of the tree has two blocks. |
| **Compact blocks,** once 100 of a block's requests have waited two seconds. | A tag has 9 bytes, and a request about 170. |
| **Four bytes of the genesis hash in a status,** and offers of gossip to a tenth of the peers instead of a quarter. | Statuses are most of an idle device's traffic. |

### What each gains

Six hard hours with `--epoch-blocks 300 --seed 811` ran at once on 32 cores, with [a patch](prototypes/network-savings-off.patch) that switches one change off. That overloaded the machine: every mean signing wait was over 680 ms.
So the p99 waits say nothing, and differences of under 100 s may be noise. Every promise held.

| Build | CPU, s | Length, s | Recorded in the next block, % | A device, a member and a producer send, KiB/s |
|---|---|---|---|---|
| Before, 197cc9a6 | 1,374 | 282 | 55 | 202, 102, 60 |
| All changes | 1,074 | 272 | 61 | 189, 97, 68 |
| No rounds, and so no express | 1,238 | 271 | 67 | 194, 97, 74 |
| No express | 1,115 | 271 | 23 | 197, 95, 74 |
| Refusals as before | 1,204 | 295 | 64 | 201, 91, 61 |
| No credit in memory | 1,130 | 292 | 64 | 198, 95, 70 |

The first and third rows support our guess that the old rounds caused the longer wait. The express wins back half to three quarters of that, and costs no CPU that we can see. A plain producer sends up to an eighth more than before, probably because
a batch of its own also goes to the peers that its requests came from.

Derivation was timed only in parts. Aggregating 11 keys takes 150 µs, and 26 more for its share of the tables, against 301. A branch's hash takes 85 ns against 130.

Then four hard hours ran side by side on eight cores each. The later build has all other work since the release too. Every promise held, and each run's p99 wait was 2 blocks.

| Build, seed | CPU, s | Length, s | Recorded in the next block, % | Recording wait: p99, longest | Signing wait: mean, p99, ms | Recycle: blocks, vB a UTXO | Sent, KiB/s |
|---|---|---|---|---|---|---|---|
| Release, 821 | 1,224 | 231 | 81 | 8, 11 | 178, 855 | 5, 237 | 247, 127, 81 |
| Now, 821 | 983 | 314 | 84 | 5, 8 | 92, 955 | 5, 237 | 178, 96, 59 |
| Now, 822 | 920 | 275 | 83 | 4, 10 | 69, 204 | 6, 295 | 214, 97, 72 |
| Now, 823 | 921 | 305 | 82 | 4, 6 | 73, 226 | 4, 306 | 203, 88, 65 |

The release's p99 is 2 to 3 on 32 cores, so these tails come from the lack of cores. The later runs lasted longer, which raises their CPU and lowers their rates of traffic. We did not find out why they did.

| A device with 24 producers, kB/s | Before | Three runs now | Target |
|---|---|---|---|
| Idle | 11.5, 11.4 | 11.5, 11.1, 11.3 | 11 |
| Full mempools | 52, 53 | 48, 41, 48 | 29 to 39 |

We had worked out 10.4 and about 27, and have not found where the difference goes. Roll calls changed between the two measurements. Full mempools may differ enough that blocks are fetched whole, or requests may still be spreading.
[On a busy machine we later saw both.](#the-third-round)

### The second round on 32 cores

We then played `larkspur bench hard-hour --epoch-blocks 300 --hours 2` on the release (4e7d5a0f) and on 9ee07b99 in turn, one run at a time on 32 quiet cores, with new seeds. All six exited with 0, and every promise held.
The peak was halved for lack of time, to about 4,900 withdrawals, so the CPU times do not compare with those above. The release has no `--hours`, so we set `HARD_HOURS` to 2 in its `testing/lab/src/scenario/generate/load.rs`.
On each seed, both builds played the same number of events and measured the same number of withdrawals.

| Seed | Build | First block, % | Wait: p99, longest | Signing wait: mean, p99, longest, ms | Recording wait: p99, longest | Recycle: blocks, vB a UTXO | Late, by cause |
|---|---|---|---|---|---|---|---|
| 841 | Release | 100 | 1, 1 | 38, 70, 134 | 2, 4 | 4, 317 | none |
| 841 | 9ee07b99 | 98.96 | 2, 2 | 35, 74, 107 | 5, 6 | 4, 317 | 51 sealing |
| 842 | Release | 98.62 | 2, 2 | 39, 95, 110 | 3, 4 | 4, 269 | not reported |
| 842 | 9ee07b99 | 97.65 | 2, 2 | 35, 93, 102 | 3, 7 | 4, 269 | 109 sealing, 5 crowded out |
| 843 | Release | 100 | 1, 1 | 37, 57, 136 | 5, 9 | 4, 325 | none |
| 843 | 9ee07b99 | 96.87 | 2, 2 | 37, 85, 90 | 4, 6 | 4, 325 | 77 sealing, 77 crowded out |

| Seed | Build | Length, s | CPU with Basalt, s | CPU of devices, members, producers, s | Their peak memory, MiB | Each sends, KiB/s |
|---|---|---|---|---|---|---|
| 841 | Release | 205 | 1,115 | 370, 288, 440 | 57, 52, 48 | 213, 109, 59 |
| 841 | 9ee07b99 | 203 | 794 | 279, 207, 292 | 64, 59, 51 | 191, 94, 61 |
| 842 | Release | 234 | 1,168 | 403, 328, 419 | 59, 53, 48 | 199, 94, 50 |
| 842 | 9ee07b99 | 226 | 767 | 274, 193, 283 | 64, 58, 52 | 179, 85, 54 |
| 843 | Release | 199 | 1,023 | 349, 287, 370 | 57, 52, 49 | 218, 111, 57 |
| 843 | 9ee07b99 | 214 | 752 | 262, 208, 265 | 64, 57, 52 | 192, 88, 58 |

- **Fewer withdrawals made the first block on every seed, and the target of a p99 of 1 was missed in all three.** The means are 99.5% and 97.8%, although the mean signing wait is no longer. We have not found the cause.
  A run has only about a dozen Basalt blocks in its peak, so one or two payouts decide its share, and it may be luck. But signing explains only 0.6% on average, and none of the 82 that were crowded out. We [looked into it later](checks/first-block-luck.md).
- **The recording wait is not back at 2 to 3 blocks.** Its median is 4, as before this round. The release had a 5 too, so three runs do not tell the builds apart.
- **CPU fell by 29%, 34% and 26%.** That includes all other work since the release.
- **The recycle is neither slower nor dearer.** It took 4 blocks in every run, which is what block space allowed, and the builds' vB agree to 0.01. So the seed decides the vB, and two of these seeds miss the target of 300.
- **The runs do not last longer.** Neither that nor the recycle of 6 blocks recurred from the runs on eight cores. Each run ended by waiting for its last deposits to be credited.

### What failed, and what we left

- **Batches of a node's own first cost more than they saved,** as they had [once before](gossip.md#batching-requests-at-every-hop-tried-and-dropped). This time we profiled it: nodes checked each request's signature about three times.
  Gossipsub offers every message to peers beyond the mesh, who fetch it a second later, when a block has recorded its requests. Such batches are no longer offered, and a request whose nonce is used is not checked.
- **Hashing all first blocks and then all second ones,** so that the processor could overlap them, took 106 ns against 85.
- **Relaying a compact block as it came** would let gossipsub drop its duplicates. But a hostile peer could then deliver it first, and withhold the whole block. So each node gossips its own copy, and one that cannot rebuild it asks every sender.
- **A device checks the votes in its own seal a second time.** That is 0.5% of the CPU, and it guards finality, so we kept it.
- **Link-time optimization and another allocator** gained [4% and 2%](signing-wait.md#what-we-tried-and-dropped) when we last tried them. We did not try them again.

The express and compact blocks were [checked independently](checks/attacking-old-payouts-and-flowing-sweeps.md#compact-blocks-the-express-path-and-a-seals-round-trip), but only by reading.

## The third round

Two attempts had left a device at 11.1 to 11.5 kB/s when idle and at 41 to 48 with full mempools, against targets of 11 and of 29 to 39. This time we counted before we changed anything.
**The idle target is now met. On our machine the other was still missed in the usual window of 15 s,** and met in one run of 45 s. [The manual](checks/figures-of-4a0445d1.md#what-the-network-costs) has the figures from a quiet machine.

[A patch](prototypes/count-traffic.patch) logs each message that a node sends, adds a script that sums the logs, and can switch two of the changes off. All runs below had 24 producers, on eight cores that other tests were using too.

### Where the bytes go

An idle device sent 10.7 kB/s. Statuses were 6.2 of that, roll calls 2.4, and the framing of 54 packets a second 1.9. With full mempools, in kB/s:

| Kind | Before, three runs | After, three runs | After, `--seconds 45` |
|---|---|---|---|
| Whole blocks, with downloads | 41, 43, 0 | no block came | 1.8 |
| Compact blocks | 1.0, 2.7, 0 | no block came | 1.8 |
| Requests that were still spreading | 22, 32, 25 | 35, 26, 50 | 2.7 |
| Offers of tags | 5.0, 4.1, 4.9 | 5.2, 5.0, 4.4 | 5.6 |
| Statuses, roll calls and framing | 13, 13, 12 | 12, 11, 12 | 11 |

- **Compact blocks failed just when they were needed.** A node that lacked one request of a thousand fetched all 152 kB from every sender, and then passed the block on whole.
- **The window does not measure what it is meant to, if the nodes are short of CPU.** The benchmark waits one window for 20,000 requests to spread, which takes 35 s of CPU for the signatures alone. A node refuses requests once it is 200 ms behind with them, and we take that to be how gossip lost them.
  When the window opened, peers still asked for 2 to 3% of each offer. Offers repair that slowly, and each repaired request is gossiped again. We did not count on a quiet machine.
- **The figure depends on the draw.** Three windows of five have no block. The benchmark now reports how many blocks came. Its load and its window are as they were.

### The changes, each by itself

| Change | Measured by | Without | With |
|---|---|---|---|
| **Filled blocks.** A node asks only for the requests that it lacks, and passes the block on with those filled in. It asks for the whole block only if that fails, or if it has under 100 of them. | A new story of the simulation, in which ten nodes each hold another request for one nonce. The unit is the size of the block, over 20 seeds. | 67 to 76 | 6 to 8 |
| **A status has 8 bytes of the offices' digest,** and not 32. | An idle device's statuses without framing, in kB/s. Each went from 175 bytes to 151. | 6.2, 6.3, 6.6 | 5.7, 5.4, 5.5 |
| **Seals and compact blocks are not offered beyond the mesh.** Nodes' copies differ, so peers fetched what they had already. A status makes up for a lost one as quickly. | The copies of each seal that a device gossips, in the idle phase with `--speed 50` on three cores | 7.1, 6.5, 6.9 | 5.6, 5.8, 6.1 |
| | The same for a producer | 4.4, 4.5, 4.3 | 3.8, 3.7, 4.4 |
| | All that the network sends for each seal, in kB | 771, 750, 758 | 743, 758, 778 |

The first change also showed on real processes, in the first run of each side. While mempools differed, the block in the earlier run's window caused 25 MB of whole copies. Two blocks just before the later run's window caused 0.6 MB each, all of it downloads.
It costs a second round trip if a filled block cannot be rebuilt either.

**The third change gains nothing that shows in the totals.** We had worked out a quarter of a device's traffic in the hard hour, by assuming that every offered peer fetches every seal. We kept it because it sends fewer copies and caused no more downloads (31 to 46, against 37 to 59). We did not play the hard hour for it.

It did make us read how conflicting seals spread. A node published both, but gossip drops a message that it has carried lately, so the node could not pass on the very seal that had halted it. It now also sends both to every peer.

### Before and after

`larkspur bench serving network --seconds 15` ran on bddbe195 and on 20afed51 in turn, both with the patch.

| A device, kB sent a second | Before | After | Target |
|---|---|---|---|
| Idle | 10.8, 10.7, 11.7 | 9.7, 10.7, 10.7 | 11 |
| Full mempools | 82, 96, 43 | 51, 43, 66 | 29 to 39 |
| Idle, one run with `--seconds 45` | 10.9 | 9.7 | 11 |
| Full mempools, the same run | 36 | 23 | 29 to 39 |

The second row shows no gain of ours. Two of the earlier windows had a block and none of the later ones, so those differ only in how many requests were still spreading.
The last row is one run of each, and the earlier one just missed a block that would have made it 54.

### What we left

| Option | It would save | Why not |
|---|---|---|
| Gossip no request that an offer has brought. | Up to 22 to 38 kB/s while mempools are being repaired | A request that only one node holds would spread by offers alone, and wait far longer to be recorded. |
| Back off from offers for the whole node, and not for each peer. A device has 38 peers, so its backoff takes over four minutes to reach its end. | About 4 kB/s until then | Peers were using most of those offers. Repair would be up to eight times slower. |
| Wait before downloading a block that a status names, in case its compact form is on the way. | 1.8 kB/s | It would delay a node that really has missed the block. |
| Tags of 6 bytes | 0.6 kB/s in blocks and 1.4 in offers | Hiding a request behind another's tag would take 2^33 tries, and not 2^49. |

## The story that got no seal, played again

After the later repairs to recovery, `a_device_whose_clock_stays_behind_seals_no_rival_while_the_producers_pause` passed in 24 of 24 other draws. We could not repeat its failure, so its cause is still unknown.
