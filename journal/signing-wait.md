# The signing wait: where 29 milliseconds went

## The problem

At `--speed 100` each 60 ms of signing wait makes 1% of withdrawals miss a Basalt block, so the signing wait is what stands between a p99 of
two blocks and one. A profile of the whole network was flat and told us nothing. So we logged each step from a block to its payout, in every
process, and took medians over the hundred or so blocks of a hard hour that had no neighbour within 200 ms.

The machine had 32 cores and other work. Our processes ran at real-time priority, which may also have starved the kernel's disk threads.
These are single runs, good for finding a cause. [baseline.md](baseline.md#its-timings-beside-5de4d3a) has the alternated ones.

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
