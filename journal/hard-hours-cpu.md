# The hard hour's CPU time

## The problem

`larkspur bench hard-hour --epoch-blocks 300` took about 1,200 s of CPU time, and the target was 600 with no worse wait. **It is missed.** The changes below saved between a tenth and a sixth, but most of that came from two that [were taken out again](#cryptography-of-our-own-lost). Every "after" figure in this entry includes them.
[Earlier rounds](network-costs.md) had cut the messages, and [had left](serving-fourth-round.md#the-hard-hours-cpu-time) the derivation of addresses alone.

The machine had 32 virtual cores of an Intel Xeon, no counters of instructions, and a load of 60 to 190 from other work. The same code took a quarter more CPU time at the higher load.
So only runs side by side compare. Two runs one after the other showed the network's threads a third dearer, and two side by side showed no difference.

## The limit

About 70 live nodes each check 11,400 requests, 870 blocks and 620 seals of 17 signatures. The devices check 220,000 votes and attestations, and roll calls have about 300,000 words.
That is 2.1 million signatures, which take 100 s on an idle core and about 150 s here.

| Work | Least, s | Before, s | After, s |
|---|---|---|---|
| Signatures on the replica's thread | 150 | 172 | 149 |
| Deriving 280 addresses, of 5 million hashed blocks and 400,000 additions each | 60 | 309 | 144 |
| The rest of the replica's thread | 50 | 225 | 204 |
| The network's thread. The kernel alone takes 50 s for about two million packets. | 50 | 230 | 234 |
| Sweeps, payouts and the API | 40 | 60 | 58 |
| Main threads, Basalt and the lab | 40 | 86 | 85 |
| All processes, as the lab counts them | 390 | 1,286 | 1,077 |

The first column is an estimate. The others are one run of each build side by side on seed 7802, sampled with `perf record -F 49`, which missed a sixth of the time. Every promise held in both.
The later run made 641 seals against 584, and its mean signing wait was 282 ms against 433. On that machine the waits say little.

A shorter run, `--epoch-blocks 120 --hours 1 --seed 7803`, was played three times in turn on 24 otherwise idle cores of an AMD EPYC. It derives as many addresses in under half the time, so it flatters that change.
The later build has all the changes below, and every promise held.

| | Before | After |
|---|---|---|
| CPU time, s | 460, 526, 550 | 409, 479, 410 |
| Mean signing wait, ms | 37, 48, 43 | 33, 35, 37 |
| p99 signing wait, ms | 73, 200, 127 | 98, 77, 93 |
| Paid in the first block, % | 98.2, 99.4, 98.5 | 100, 96.4, 99.3 |

The pairs differ by 11%, 9% and 25%. The host's other tenants slowed some runs, so about a tenth is the safe reading for that processor.

## The changes, each by itself

The figures are seconds in the profiles of whole runs, so they need no run with a change switched off.

| Change | Before | After |
|---|---|---|
| **Additions share an inversion.** All coalitions of a layer add their multiples of one key at once, so an addition takes six multiplications. Tables are then cheap enough to have 256 entries, which halves the additions. | 168 | about 72 |
| **Sixteen subtrees are hashed side by side,** in AVX-512 here. The second block of every leaf and branch is expanded once. | 100 | about 36 |
| **A thread remembers its last 256 good signatures.** A device checked each attestation three times and each precommit twice. | 14 | 2 |
| **It remembers 512 decoded keys.** | 17 | 4 |
| **A named request that a block has recorded is not checked again** when gossip brings it later. Only those with a nonce had been spared. The runs above lack this change. | about 12 | not measured |
| **A status that repeats the last one wakes no replica.** It waits for the next step, at most 250 ms. | Waits for the inbox, 14 | 13.6, in a run whose other system calls cost a third more |
| Both credits that every step asks for stay in memory. They had evicted each other. | 4 | 1 |

We had refused curve arithmetic of our own, since it would decide where the vault's money goes. Now libsecp256k1 checks that every result is on the curve, and that their sum is each key times the sum of its coefficients.
That takes a few milliseconds. If it fails, or a member has chosen its key so that an addition has no result, the library derives the layer by itself.
The hashing has no such check. It has no branch that depends on data, tests compare it with the library's, and every spend's proof still comes from the library.

## Cryptography of our own lost

The first two changes in that table are not in the product. [The patch](prototypes/own-curve-and-hash.patch) is kept.

They are a second SHA-256 and a point addition, 450 lines that decide the vault's address, and nothing checks the hashing when it runs. They saved 165 s of the hard hour, in which 70 processes on one machine derive four addresses each.
An operator's node derives one a day, and would save half a second. A reviewer who must trust this code with money would have to read both. We keep to libraries for cryptography, and miss the target by more.

## What we tried and dropped

| Option | Outcome |
|---|---|
| `k256` for the coordinates | Not timed. It brings eleven more crates into the signer, and changes the features of those under libp2p. |
| Montgomery's form from `fiat-crypto`, which needs no subtraction of our own | An address took 540 ms against 470, and a process's first took 815 against 570. |
| [Holding verdicts to ignore gossip, and polling Yamux once in each turn](prototypes/fewer-network-wakes.patch) | The first showed no gain. The second poll was 3% of a connection's time. The later run above has both. |

## Wrong guesses

- **`OrphanPool` scans every unsealed header for each block.** It does, and that takes 0.1 s of the whole run. We left it.
- **Encryption.** It takes 6 s. The allocator takes 44 s, and reading the store on the replica's thread 18.
- **Requests are checked several times.** A node checked each 1.2 times.

## What a snapshot adds

The run closes two elections. The threads that write snapshots took 2.0 s of 990 that were sampled, and all that the replicas did about snapshots and joining at most 3 s more. That is under 0.6%, where 5% is allowed.
The state is small, with 4,700 accounts. We made no run without snapshots, so their effect on the wait is unmeasured.

## What stands in the way

The network's thread and the rest of the replica's take 440 s for about two million messages. No function has more than 5% of either thread. Each message wakes two threads whose caches are cold, in one of 79 processes.
Halving the total takes about half as many messages, and so other protocols, which nodes of 0.3.0 must still understand. These are estimates:

| Option | It would save | Why not now |
|---|---|---|
| A roll call asks eight devices, and the others only if one is late. | 30 s here, and twice that with all up | Every read would wait for the slowest of eight, and no longer for the quickest eight. |
| Gossip announces seals and blocks, and a peer fetches one copy. | 60 s | It adds a round trip to each hop, and sends as many packets unless announcements are gathered. |
| Thin link-time optimization | 60 s | [It doubles each release build.](serving-fourth-round.md#the-hard-hours-cpu-time) |
| Checking a seal's signatures as a batch | 25 s | libsecp256k1 has no such function, and nothing could cheaply check ours. |

## Runs of one seed differ in length

After release 0.4.0 the hard hour seemed to have become longer and dearer. These are `--epoch-blocks 300 --seed 9812`, in turn on a quiet machine of 32 cores.

| | 8185d515 | With [one bidder](one-bidder.md) and the other fixes of that time |
|---|---|---|
| Wall time, s | 269, 269, 270 | 291, 308, 338 |
| CPU time, s | 1,131, 1,127, 1,138 | 1,186, 1,227, 1,338 |
| Mean signing wait, ms | 35, 33, 32 | 35, 33, 38 |
| Paid in the first block, % | 99.18, 99.57, 99.60 | 99.65, 99.41, 99.63 |
| vB for each swept UTXO | about 118 | about 111 |

We suspected that the new bidder ends the recycle later, and found no sign of that. A run ends just after a Basalt block, and the seed fixes their times. Blocks 39, 40, 42 and 46 come after 246, 268, 285 and 314 s, and starting and auditing take about 23 s more. Those are the four wall times.
Which block it is follows from Larkspur's lottery, which the seed does not fix, since it hashes the time of genesis. The events follow Larkspur's height, so the last one comes some 10 s sooner or later. The run must then wait for the last deposit's six blocks and for the second recycle. This seed has five blocks within 8 s at that point, and soon afterwards two gaps of 22 and 16 s.

We played each build once more, on seven busy cores. **Both ended at block 47,** with 1,274 and 1,283 s of CPU time, and 117 and 116 vB for each swept UTXO. The second recycle took two blocks in both.
The first took two blocks and four. In the slower one the machine was at its busiest, and a sweep took 1.4 s to sign against 0.3 s later in the same run. The bids were the same, and no sweep had to be replaced.

Twelve more runs on the quiet machine, with seeds 9471 and 9533, settled it. Every recycle took its ideal two blocks with either build. Release 0.4.0 took 282 to 325 s, and the later builds 260 to 303.

So the CPU time follows the length, at about 3 s for each further second. The first six runs kept no logs, so for them this is an inference, and their difference in vB is unexplained. Compare CPU times only between runs that ended at the same block.
