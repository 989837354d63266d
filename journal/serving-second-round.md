# Serving: the second round

[The first round](serving.md) missed three targets, and guessed why. This one profiled each. Unless it says otherwise, a figure is from three runs in turn on a quiet machine of 32 cores, with three benchmarks side by side.
That machine's own speed moved by a third between rounds of runs, so compare figures in the same position.

## Reads

A profile put 23% of the API's time in the kernel, which is 13 µs a read and cannot be saved. The allocator and the rest of libc took 21%. Most of our own code's share was the router: each of five layers
cloned and boxed all those inside it. So the limit is about 25 µs a read, or 160,000 a second. For 500 clients the limit is lower, at one read for each roll call, or 50,000 a second.

| Build | Reads a second | p99, ms | CPU for each, µs |
|---|---|---|---|
| The release | 12,783, 9,178, 10,739 | 68, 78, 71 | 110, 147, 129 |
| The first round | 31,613, 26,429, 26,804 | 27, 30, 29 | 70, 79, 80 |
| 1. One layer, and the limiter's lock once instead of six times | 33,492, 29,630, 34,305 | 27, 27, 26 | 56, 63, 55 |
| 2. That, and a gap of 8 ms between a device's roll calls | 48,164, 38,993, 42,449 | 18, 24, 23 | 44, 58, 50 |
| 3. Gaps of 5 ms at the follower and 4 ms at the device | 49,046, 45,507, 49,386 | 17, 19, 17 | 55, 66, 59 |
| The second, with 1,500 clients | 58,578, 53,281, 62,519 | 42, 45, 39 | 62, 68, 58 |

The first attempt saved a quarter of the CPU time and gained only a sixth in rate, so clients were waiting for something else. We did not measure its two parts apart.
With equal gaps, a follower's challenge can reach the device just after that has begun a roll call, and it then waits a whole gap every time. A device that is slightly quicker works that lag off.
It makes no more calls for one follower, since the follower sets the pace.

The second attempt takes 2 ms off a device's gap, and nothing else. It changes the timing of every simulated story, so we left it for [the third round](serving-third-round.md).

We dropped the third attempt. It gains about a tenth, and lets one eager reader make every device sign twice as often. Five times the release takes more than 500 clients, and their p99 is then over 30 ms.

## Signed requests

A signature takes about 35 to 45 µs on these machines. A request in a batch costs 70 µs in all, which caps four cores at 57,000 a second. A single one costs 130 µs, which caps them at 31,000.
Four times the release is 42,000 and 55,000, so single requests cannot reach it without a cheaper signature. libsecp256k1 has no batch verification.

| Build | Singles a second | In batches |
|---|---|---|
| The release | 13,895, 10,154, 10,519 | 16,843, 13,480, 13,726 |
| The first round | 20,740, 14,431, 13,840 | 38,353, 36,006, 39,603 |
| All three attempts | 15,873, 20,695, 16,915 | 40,899, 36,251, 42,900 |
| Without the mempool's totals | 18,725, 15,493, 15,500 | 35,061, 35,397, 36,929 |
| With sixteen calls in a turn | 17,011, 15,835, 18,872 | 40,308, 35,474, 42,008 |

1. **One layer** is the change above. Its gain here is within the noise.
2. **Totals in the mempool.** Each request walked all the earlier ones of its account, on the thread that votes, at every node. That was the largest item in that thread's profile. Without the walk, batches gain about a tenth.
   On a busy machine, that thread's CPU time for one account's 6,000 withdrawals fell from 587 to 447 ms, in one run each.
3. **A turn by the clock** lets more submissions share a flush. It gained nothing here, so our guess that their trips were the cost was wrong.

The follower keeps only two to three of its four cores busy. In these runs the clients shared five cores with 17 nodes, which check the same requests as they arrive by gossip.

## Seals under a flood

The leader has two cores. Each figure is the median signing wait of one run, in ms.

| Build | Quiet | 500 readers | 500 clients with questions for the voting thread |
|---|---|---|---|
| The release | 19, 20, 19 | 47, 43, 37 | 20, 23, 20 |
| This round, with sixteen calls in a turn | 20, 20, 20 | 21, 22, 21 | 20, 22, 21 |
| With a turn of 0.3 ms | 20, 21, 20 | 21, 24, 22 | 22, 24, 22 |
| That, with the API's thread at a niceness of 10 | 19, 19, 20 | 23, 23, 23 | 21, 21, 20 |

The first round measured 15 to 23 ms more with 20 other nodes and the clients on four cores. Here 18 nodes and the clients had ten, and the quiet wait halved too, so most of that was probably the benchmark's own crowding.
What remains is 1 to 3 ms, in which every device signs 100 roll calls a second. A lower priority gains nothing, and would starve the API on a busy machine.

The last column proves little. Every client asked for deposits at each third call, and a node builds only 16 long answers at once. Each holds its place during its roll call, so that flood was capped at 4,700 questions a second.
The benchmark's clients now each keep to one kind. The cap also means that a node gives at most about 1,600 long answers a second, which we have left as it is.

The turn by the clock stays for its bound, and not for a measured gain. A vote waits for 0.3 ms and one question, where it could wait for sixteen. One slow question, such as `/v1/vault` with a million UTXOs, still holds it up.

## The other rows

One account's 6,000 withdrawals took 8, 7 and 7 blocks at 20× speed, and 7 each time at 10× in the first round. On two starved cores they took 14, with and without this round's changes.
When the device that a follower asks hangs, its slowest read takes either about 310 or about 520 ms, in both rounds. We take that for one or two retries of 250 ms, and have not traced it.
