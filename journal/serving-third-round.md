# Serving: the third round

[The second round](serving-second-round.md) left reads, signed requests and seals under a flood short of their targets. Unless it says otherwise, a figure here is from three runs in turn on a quiet machine of 32 cores.
We had two such sittings, A and B. The build in B was d2086860, with switches for the other rows. The release's own rate moved by a third within each, so small differences mean nothing.

## Reads

A read takes about 60 µs of CPU time, so four cores cannot serve over 67,000 a second. In a profile of an older build the kernel had over a quarter, and the allocator a seventh. Five times the release is about 50,000, which 500 clients reach only if each waits under 10 ms.
Three benchmarks ran side by side, on ten cores each, for 3 s.

| Sitting | Build | Reads a second | p99, ms | CPU for each, µs |
|---|---|---|---|---|
| A | The release | 10,905, 8,279, 10,321 | 86, 108, 93 | 125, 159, 130 |
| A | Before this round, 58308ab1 | 28,474, 26,914, 31,055 | 27, 31, 28 | 44, 61, 56 |
| A | 1. Gaps of 6 ms at a node and 5 ms at a device | 44,288, 44,125, **11,650** | 21, 20, 68 | 55, 56, 58 |
| B | The release | 9,945, 7,203, 11,036 | 87, 117, 73 | 138, 190, 127 |
| B | 2. Those gaps, and a rate that is shared by use | 44,045, 40,243, 40,533 | 25, 46, 21 | 58, 59, 68 |
| B | 3. That, and a second roll call under way. **This is in the code.** | 41,002, 42,508, 41,103 | 20, 20, 39 | 64, 59, 66 |
| B | The third, with the old gaps of 10 ms | 29,580, 31,158, 26,741 | 37, 28, 38 | 64, 60, 63 |
| B | 4. The third, with gaps of 5 and 4 ms | 45,640, 46,762, 46,612 | 20, 19, 20 | 64, 55, 56 |
| B | 5. The third, with [mimalloc](prototypes/mimalloc.patch) | 48,617, 46,295, 44,946 | 20, 18, 22 | 49, 51, 53 |

1. **Shorter gaps** gain 42% by themselves. A device adds a millisecond for each further challenge that it serves, up to the old 10 ms, so that a whole network of readers costs little more than before. One eager reader can now make each device sign 200 words a second.
2. **Sharing by use.** In sitting A, seven of twelve runs with short gaps fell to 12,000 a second, or one read in 40 ms. We did not trace them, but the rules explain that figure. The benchmark's witness asks ten times a second. If it asked another device,
   that one counted as calling without pause, and the follower's device went to a gap of 20 ms. A device now takes what the others leave of the shared rate, and at least an equal share. None of the twelve such runs of sitting B fell so.
3. **A second roll call.** The first client of a crowd to come back begins a roll call alone. The others waited for that one and then for their own, which doubles those 20 ms. They may now begin theirs meanwhile.
   With one device asked it gains nothing. We kept it for when several are, and have not measured that case.
4. **Still shorter gaps** gain 12%. We dropped them, because the devices are already near their 8% of a core.
5. **Another allocator** gains 12%, and jemalloc saved as much CPU time in sitting A. The follower's peak memory did not rise. But producers are at their limit of 64 MiB, and we had not run the floods or a long history with it, so it stays out.

With an eager reader at every node, in one run each:

| Nodes | Gaps | A device's share of a core, % | Median read, ms |
|---|---|---|---|
| 24 | 10 ms | 6.3 | 10 |
| 24 | 6 and 5 ms | 7.3 | 20 |
| 200 | 6 and 5 ms | 7.6 | 100 |

We take 10 and 20 ms for one and two devices being asked, since the old gaps have given 21 ms too. With 200 nodes all the devices are asked, and a quicker read would cost them more than 8%.

## A device that hangs

A roll call was repeated after 250 ms, but a peer counted as late only after 250 ms and twice its last round trip. So the first retry could go to the same device, and the read took over 500 ms.
A node now asks a second peer as well once the first has been silent for 60 ms more than twice its usual time. "Usual" is its slowest recent answer, so that a device's long gap does not make nodes ask two, which would lengthen the gaps further.
The slowest read fell from 313 to 364 ms in sitting A to 82 to 94 ms in B.

## Signed requests

The quickest of sixty tries on one core gave these times for each signature.

| Method | µs |
|---|---|
| The libsecp256k1 inside `bitcoin` | 33.2 |
| Version 0.8, which MuSig2 already used. **This is in the code.** | 31.3 |
| Only the sum of a batch of 64, by `k256` | 26.8 |
| The same by `ark-secp256k1`, for 64, 250 and 1,000 | 32.3, 25.5, 19.2 |

A batch also needs two square roots of 3.7 µs for each signature. So it saves at most 5 µs, and only in batches of 1,000. We found no well-kept library that verifies batches, and that gain is not worth a second judge of what a valid signature is.

The signature alone would allow 128,000 a second on four cores, and with the kernel's part about 90,000. But a profile of single calls is flat. The signature has 29%, the kernel's calls 11%, HTTP, JSON and their allocations about 22%,
the replica's thread 22%, of which the mempool has 8, and gossip 10%. Four times the release allows a single call 93 µs with no core ever idle, and a request in a batch 67 µs.

In sitting B each run had the whole machine.

| Build | Singles a second | CPU for each, µs | In batches | CPU for each, µs |
|---|---|---|---|---|
| The release | 12,087, 9,570, 10,576 | 158, 199, 182 | 11,250, 15,118, 18,306 | 100, 77, 63 |
| 1. The newer library, and keys compared by their first word. **This is in the code.** | 27,221, 25,250, 24,469 | 126, 137, 138 | 41,093, 38,163, 45,103 | 74, 80, 64 |
| 2. That, with [single requests in groups](prototypes/grouped-submissions.patch) | 28,883, 26,109, 23,636 | 115, 125, 134 | | |
| 3. Both, with mimalloc | 28,960, 24,446, 28,464 | 114, 134, 113 | 39,379, 42,366, 45,636 | 78, 71, 59 |

None of the three gains more than the noise. In sitting A, on ten cores, the first gave 18,800 to 19,600 singles against 20,200 to 21,600 without it, and 32,200 to 39,300 in batches against 32,300 to 36,400.
So the rise to 25,000 comes from giving the clients cores that the other 17 nodes do not crowd, and not from the code. Groups save 7% of the CPU time and 2% in rate, which is too little for a second way into the mempool.

## Seals under a flood

For 40 ms after a new block, a device now spaces its roll calls by 40 ms. Readers then wait instead of taking a core, and the other devices sign no words.

| Sitting | Build | Median signing wait when quiet, ms | With 500 readers | With questions for the voting thread |
|---|---|---|---|---|
| A | Before this round | 19, 23, 22 | 26, 25, 25 | 29, 26, 28 |
| A | Without the rest | 21, 24, 22 | 24, 26, 25 | 25, 26, 26 |
| A | With it | 23, 24, 19 | 23, 24, 25 | 25, 26, 24 |
| B | Without it, one run | 18 | 20 | 23 |
| B | With it, one run | 18 | 19 | 21 |

A run of sitting A had only about 16 blocks of each kind, and one of B about 65. The rest seems to save 1 ms. It does nothing where signers are far apart, but there a millisecond is lost in the wait.

## One account's list

Six thousand withdrawals fill six blocks, so any other traffic makes it seven. An eighth is needed if a block is found before the list has reached its producer, which is likelier the faster the chain runs.
So we ran it at real speed, and got 11, 9 and 9. The benchmark's other accounts sent ten withdrawals a second at any speed, which is 15 a block at 20× and 300 at real speed. That leaves room for the list in no fewer than nine blocks on average.
They now send 15 a block at any speed, and three runs at real speed took seven blocks each. We did not run it again at 20×, where it had taken 8, 7 and 7.

## Stories that the new timing redrew

Three stories failed, each in its staging, and each because of when Basalt's blocks came. No assertion or seed changed.

| Story | Cause | It now waits |
|---|---|---|
| `an_answer_from_a_block_that_came_during_the_call_is_given_only_if_the_devices_have_it_too` | Polls that were open when the servers were held brought every node the next block. We first guessed that the node had yet to confirm its tip. | until those polls have ended |
| `restored_founders_whose_clocks_stay_behind_take_no_old_seal_for_a_young_one` | Forty blocks took 87 s, where the mean is 60. The emergency began 3 ms later. | for each block |
| `so_does_one_that_has_followed_a_heavier_branch_meanwhile` | Basalt was five blocks past the deadline, too few to bury a payout. | for twelve |
