# Serving: the fourth round

Three targets were left after [the third round](serving-third-round.md) and [the work on the network](network-costs.md#the-second-round): half of the release's CPU time in the hard hour, five times its fresh reads, and four times its signed requests.
**All three are still missed.** We kept one change, which ends a stall of long answers and makes batches up to a quarter quicker. [The manual](../docs/performance.md) has the final figures.

[A script](prototypes/serving_variants.sh) built each attempt by itself, on the code of 8d8a3175 with that change, and ran it on a quiet machine of 32 cores. We call that build *plain*. Two benchmarks of serving ran side by side, on 16 cores each.
One build's rate moved by a fifth between runs, so smaller differences are only hints. We did not run the release again, and compare with its figures from the third round.

## Long answers stalled

A batch took 74 µs a request, and four cores checked 41,000 a second, so one core in four was idle. No profile shows a wait. We found it by giving a bare pair of sockets the HTTP port's buffers of 64 KiB.
On the loopback interface one TCP segment fills such a buffer. The client waits 40 ms for a second segment before it acknowledges the first, and the server has no room to send one.
So after a connection's first few calls, each further 64 KiB took 40 ms. A batch's answer has about 85 kB. A reverse proxy on the node's machine would wait in the same way.

The port now limits its segments to 4 KiB, which suits a stream's smaller buffer too. Ethernet's segments are shorter anyway. Larger buffers would have let strangers hold more of the kernel's memory.

| | Before | Segments of 4 KiB. **This is in the code.** | Of 16 KiB |
|---|---|---|---|
| `/v1/genesis` of 794 kB, from the third call on, ms | 544 to 556 | 1 to 9 | |
| Thousands of requests a second in batches, first sitting | 40.7, 35.8, 46.0 | 44.1, 46.9, 42.5 | |
| The same in a second sitting | 36.8, 47.4, 39.0, 37.3, 34.8, 39.3 | 44.0, 48.2, 49.0, 47.1, 47.3, 58.3 | 49.5, 47.9, 47.2, 49.6, 41.3, 43.0 |
| The same with `--cores 1` | 12.7, 13.0, 13.0 | 15.8, 15.4, 15.9 | |
| 10,000 streams in one run: peak MiB, % of a core | 100, 46 | 99, 57 | |

The release serves that file in 1 to 3 ms. Its buffers were four times as large, so we caused the stall when we shrank them. We did not repeat the streams, and cannot say whether their higher CPU time is noise.

## The hard hour's CPU time

The target is about 550 s where we use 770. Three builds played `bench hard-hour --epoch-blocks 120 --hours 1` side by side on eight cores each, on seeds 911 and 912. Every promise held.

| Build | CPU, s | Peak of a device, MiB | Of a member | Of another producer | Building it, s |
|---|---|---|---|---|---|
| Plain | 500, 535 | 68, 68 | 59, 60 | 56, 56 | 195 |
| 1. [mimalloc](prototypes/mimalloc.patch) | 456, 554 | 80, 83 | **71, 73** | 63, **65** | |
| 2. Thin LTO, with one codegen unit | 471, 501 | 62, 62 | 56, 57 | 53, 52 | 400 |
| 3. Fat LTO, with one codegen unit | not run | | | | over 540 |

The three builds that we timed shared the machine.

1. **mimalloc** saved 9% on one seed and lost 4% on the other. It takes members past their 64 MiB, so it stays out. The tests of floods passed with it twice, with HTTP peaks of 136 to 172 MiB against 123 to 134.
   We did not tune it, or go on to check the package and the wiping of secrets.
2. **Thin LTO** saves 6% on both seeds, and the binary shrinks from 60 to 45 MiB. But it doubles each release build, of which CI makes two, and it does not bring the target near. Using it for the package alone would ship a build that CI never runs.
   To try it, build with `CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. We have not run `scripts/check-daemon` on such a binary.
3. **Fat LTO** had not finished building when we stopped it.

We also sampled the first 48 s of such a run on a busy machine. That start includes each node's first address, so derivation weighs more than in a whole run.

| Threads | Share of 218 s | What could be saved |
|---|---|---|
| Deriving addresses | 50% | Two thirds of it adds points, in libsecp256k1's constant time. |
| Network | 21% | A third is the kernel. The rest is spread over libp2p. |
| Replica | 20% | A third is signatures. |
| Main threads, which poll Basalt, and the lab and Basalt themselves | 8% | Polling is only a part of that, so we left it. |
| The store's writes and syncs, on their own threads, with files in memory | under 0.3% | Nothing. |

Adding points in batches that share one inversion might halve a derivation, which we estimate at 6% of the usual run. We did not build it, because curve arithmetic of our own would then decide where the vault's money goes.

**Why it is missed.** The floor is still [about 210 s](network-costs.md#the-profile-and-the-floor). We need 29% less, and LTO, the better seed of mimalloc and that estimate together give 20%.
The rest is messages and the wakes that they cause, in no hot function. Only a protocol with fewer messages would save it.

## Fresh reads

The target is about 50,000 a second.

| Build | Thousands a second | p99, ms | CPU for each, µs |
|---|---|---|---|
| With the old, long segments | 47.2, 44.6, 46.2 | 19, 43, 18 | 52, 55, 55 |
| Plain | 49.2, 47.1, 40.5 | 17, 19, 23 | 49, 52, 64 |
| 1. mimalloc | 48.4, 48.7, 46.0 | 20, 19, 19 | 50, 49, 52 |
| 2. Thin LTO | 47.9, 43.1, 45.4 | 37, 19, 19 | 46, 59, 54 |
| 3. Three threads for the API, which leaves a core to the replica | 43.8, 40.5, 43.6 | 41, 21, 21 | 48, 62, 53 |
| Plain, in a second sitting | 43.5, 48.1, 46.7 | 40, 19, 19 | 55, 51, 53 |
| 4. Roll calls 5 ms apart at a node and 4 ms at a device, in that sitting | 52.2, 48.9, 49.4 | 17, 18, 17 | 49, 55, 56 |

We expected mimalloc's 12% from the third round, since the C library has a sixth of the API's samples. Its median gained 3%.

**Why it is missed.** At 52 µs a read, four cores could serve 77,000 a second, and the kernel has nearly two fifths of that time. But each of the 500 clients waits for a roll call that begins after its question, and the median read takes 10 ms.
So the pace of roll calls sets the rate, and saving CPU time hardly moves it. The fourth attempt gains 6% and about reaches the target. It also lets one reader make every device sign 250 words a second instead of 200,
and readers were meant to cost the devices less. We kept the slower pace.

## Signed requests

The targets are about 43,000 a second singly, and 60,000 in batches.

| Build | Singles, thousands a second | CPU for each, µs | In batches | CPU for each, µs |
|---|---|---|---|---|
| With the old, long segments | 26.5, 21.6, 25.7 | 118, 154, 124 | 40.7, 35.8, 46.0 | 62, 84, 60 |
| 1. Plain | 26.1, 26.3, 21.8 | 124, 124, 148 | 44.1, 46.9, 42.5 | 81, 72, 80 |
| 2. mimalloc | 26.1, 26.7, 23.3 | 123, 120, 143 | 48.6, 47.8, 45.7 | 72, 68, 78 |
| 3. Thin LTO | 27.4, 24.1, 23.2 | 118, 135, 138 | 45.2, 43.4, 43.5 | 71, 79, 80 |
| 4. Three threads for the API | 25.7, 21.1, 21.1 | 130, 153, 159 | 48.3, 36.4, 44.5 | 64, 86, 76 |

We also compiled libsecp256k1 with other flags. On a busy machine, a signature took at best 36.7 µs with today's `-O3`, 35.8 with `-O2`, 36.5 without vectorization, and 35.8 with BMI2 and ADX. That is no gain.

**Why it is missed.** The cores are now over four fifths busy in both cases, so only less work would help much. The target allows a request in a batch 67 µs with no core ever idle, and it takes about 74. Two thirds of that is its signature,
which [checking in batches hardly shortens](serving-third-round.md#signed-requests), and a fifth is the replica's thread. A single call may take 93 µs, and takes 124: the same work, and 50 µs for its own HTTP, system calls and wakes.
No attempt saved a tenth of either. A client that needs more should send batches, or use a node with more cores.
