# The signing wait: where 29 milliseconds went

## The problem

At `--speed 100` each 60 ms of signing wait makes 1% of withdrawals miss a Basalt block, so the signing wait is what stands between a p99 of
two blocks and one. A profile of the whole network was flat and told us nothing. So we logged each step from a block to its payout, in every
process, and took medians over the hundred or so blocks of a hard hour that had no neighbour within 200 ms.

The machine had 32 cores and other work. Our processes ran at real-time priority, which may also have starved the kernel's disk threads.
These are single runs, good for finding a cause. [baseline.md](checks/baseline.md#its-timings-beside-5de4d3a) has the alternated ones.

| Milliseconds after the block is made | Before | After | Before, with 1,000 nodes |
|---|---|---|---|
| The leader has enough attestations, and proposes | 5.8 | 6.2 | 23 |
| The seal is decided | 12.6 | 12.1 | 64 |
| The payout is proposed | 15.6 | 14.6 | 66 |
| Three members in four have signed | 23.2 | 17.5 | 105 |
| It is broadcast | 25.7 | 19.0 | 143 |
| Basalt has answered | 29.8 | 22.0 | 145 |

The payout took longer than the seal, though it is two messages against five.

## What we changed

They were measured together.

- **A signature no longer waits for the disk,** unless it rests on a pledge. Every signer synced its seal before its share left: 1.4 ms, and
  58 ms when 1,000 nodes shared the disk. That bought nothing. Eleven devices have synced their precommits, so the same seal would be decided
  again after any power cut, and a signer with an empty disk is allowed anyway.
- **A seal is gossiped 25 ms after the signers have it.** Each device and member used to start a flood of its own copy at the very moment
  when the payout needed its thread and its links.
- **A job of a few signatures runs on the spot.** Waking a thread and being woken by it cost more than the work.
- **Backups plan 25 ms later,** and so judge the first coordinator's proposal before they build their own.
- **Building a payout no longer adds up every coin,** which only gathering needs.

## What we tried, and dropped

Three builds ran side by side on the same traffic. CPU is that of a plain producer.

| Build | Median signing wait | CPU, % of a core | Peak memory | |
|---|---|---|---|---|
| As it is | 23 ms | 2.65 | 37 MiB | |
| Whole-program optimization | 22 ms | 2.54 | 33 MiB | The build took nearly seven minutes |
| mimalloc | 21 ms | 2.60 | 66 MiB | Over a producer's limit of 64 MiB |

`malloc` and its kin were a tenth of the profile, so we had expected much more of the second.

## What we weighed, and did not build

**Members could sign at depth 12, without waiting for the seal.** That would save one message in eight, and it looks safe, since their shares are
worthless without the devices', who do wait. It is not. A member that has seen a seal never leaves that block. One that signed without it could
follow a deep fork afterwards, and hostile devices would then hold a signed payment for a withdrawal that Larkspur no longer records.

**Both layers could sign early and hold the share until the seal comes.** That is safe, and would hide the 4 ms of planning and judging that are left.
It saves no message, and a round would stay open for as long as a seal can stall.

## The slowest 1%, with aggregate keys

At 47f4ddf the p99 signing wait was 1.7 times that of 4ca4fc3. We guessed that derivation and large payouts were to blame, and logged each step again, in hard hours with `--nodes 24` on idle
machines with 8 cores. These runs are of the code just before forwards and replaceable devices came in. The table has the means of one run, in milliseconds.

| Withdrawals signed | Share | Whole wait | Attesting | Sealing | Summing nonces | Signing | The rest |
|---|---|---|---|---|---|---|---|
| with nothing else going on | 92% | 40 | 11 | 11 | 4 | 12 | 2 |
| while sweeps were signed | 5% | 135 | 45 | 26 | 6 | 34 | 24 |
| while an address was derived | 3% | 82 | 12 | 35 | 8 | 23 | 3 |

The guess was partly wrong. Sweeps made most of the tail and derivation some, because every step then waits for a processor. A payout of over 600 outputs took only 10 to 18 ms longer than a small one.

**Sweeps now run at a niceness of 10.** These are the mean waits during sweeps, in short runs of `whole-recycle`. The recycle took 4 blocks in each.

| As before | Niceness 10 | Niceness 19 | `SCHED_IDLE` | Two sweeps at once, not four | One thread for sweeps |
|---|---|---|---|---|---|
| 83, 96, 104 | 64, 90, 60 | 66, 64, 56 | 45, 35 | 62, 76 | 83, 114 |

`SCHED_IDLE` was best, but a machine that is always busy might then never finish a sweep. The same niceness for derivation gave a p99 of 61, 75 and 86 ms against 104, 88 and 87. We left that out,
because a member cannot attest until it has derived, and one thread hardly competes on a signer's own machine.

**A vault keeps the keys of its last spend path,** and the steps of a small session run on the spot. Summing, signing and combining fell from 12, 16, 16 and 16 ms to 8, 13, 11 and 11.
Half of building a payout went to making a dummy witness for each size that it tried, and the sizes are now added up.

**Long gaps did cost blocks, but not by signing time.** A replacement that adds a few payments to many must raise the fee rate by up to 0.1 sat/vB. In one gap the rate rose to 7.45 sat/vB, the most
that a coordinator offers at a market fee rate of 5, and 190 withdrawals missed the block. Above the band, such a replacement now waits for more payments. That gives a few withdrawals a signing wait of a seal or more.
In a still longer gap the payout reaches Basalt's limit of 100,000 vB, at about 2,940 payments, and the rest miss the block. That is the price of having only one payout pending.

**The gain was not confirmed.** With those changes the p99 on 8 cores was 87 to 106 ms, where 4ca4fc3 had 100 to 117 with longer epochs. But on 32 cores with 79 nodes, 42e323f had
491, 576 and 377 ms against 108, 80 and 91. In two of the runs the p99 was within 3 ms of the longest wait, so one event held up over 1% of the withdrawals. The third had a full payout.
We kept no logs of those runs. The cause may be the waiting replacement, the lower priority, or the forwards and replaceable devices that 42e323f also has.

**Nor did that tail come back.** We repeated the comparison at c94e9b5, with the same seeds and with the logs around the slowest waits, and had changed nothing for speed in between. The p99 was 102, 72 and 69 ms against
58, 72 and 56, and no wait passed 137 ms. The slowest of the first run came while 17 signers derived the new address. A traced run on a busy machine had a p99 of 232 ms, with every phase slow at once and no timeout or takeover.
A noisy host is our best guess for 42e323f, since 4ca4fc3 was also half as slow again that time. It remains a guess.
