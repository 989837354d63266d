# The hard hours, and the hour of 25,000

## The problem

Both rows missed on one seed in three, on an overloaded machine. We played seeds 221 to 223 of each again at 58308ab1, side by side on 32 quiet cores with 23 processes each.
[`payout_timeline.py`](prototypes/payout_timeline.py) lists the payouts behind a report's causes.

| Run | p99, and the ideal's | Blocks over the ideal's mean | The largest causes |
|---|---|---|---|
| `worst-hour` before | 3/3, 5/3, 4/3 | 0.34, 0.77, 0.14 | `stopped_short` 0.29, 0.63, 0.06 |
| With the first three changes below, and a shared turn | 3/3, 5/4, 4/3 | 0.11, 0.55, 0.06 | `stopped_short` none; `signing` 0.41 in the second |
| `hard-hours` before | 6/2, 3/2, 3/2 | 1.78, 0.35, 0.40 | `under_market` 1.04, 0, 0.30; `basalt_reorg` 0.58, 0.34, 0.09 |
| With those changes | 5/2, 4/2, 4/2 | 0.30, 0.60, 0.25 | `under_market` none; `basalt_reorg` 0.23, 0.59, 0.23 |

Four of those 12 runs were stopped after the peak, before their closing checks. A seed does not fix Larkspur's blocks, and events follow those, so two runs of one seed meet different Basalt blocks.

At these loads one lost block is dear. The next payout has no room to make up for it, so everyone in the backlog waits a block longer.

## A full handover had no float

A handover takes large UTXOs along until the baton holds a tenth of the vault. But it added them after the payments, so in a backlog it had one input. The baton came to the new address with 265 BTC, where a full payout takes about 480.
The float now goes first. A few inputs displace about eight payments each. With small, equal UTXOs by the script, 48 of them could take a third of the payout, so it may displace at most a quarter.
In custody's test, the two blocks from the handover on paid 3,111 of 4,000 withdrawals, and now pay all.

We had guessed that the sweeps were too slow. But no sweep can be spent before the second block after the handover, however fast it is signed.

## The first to see a rise did not act on it

A coordinator holds its estimate to the range of the other devices' reports. If it saw a rise first, it found nothing to do and remembered that for its own mempool. The others' reports then moved the range, but not the memory.
A full payout so stayed under the market until the next seal or a takeover. The range is now part of what it remembers. Before that, five bumps at 40× speed came 0.3, 0.4, 0.9, 0.9 and 1.1 s after the rise. We did not measure this change alone.

## A block between a rise and the bump

The hard hours have 15 rises of 15%, and a payout bid 2% over the estimate. Three runs cannot tell the answers apart, so [`rising_market.py`](prototypes/rising_market.py) plays 2,000 draws of a payer that is otherwise ideal.

| Answer | Blocks over the ideal's mean | Draws that meet both targets |
|---|---|---|
| A bump after 50 s of chain time, about as before at 60× | 0.123 | 71% |
| After 25 s, which polling every 500 ms allows | 0.059 | 87% |
| After 10 s, which would take polling five times as often | 0.021 | 96% |
| **Bidding ahead from the first rise on** | 0.002 | 100% |

We built only the last. Faster polling costs every idle device, and helps only a sped-up network. On Bitcoin, estimates and miners' templates lag by as much as we do at 60×, and no polling shortens that.

- **What counts as rising.** Each device must come to the same bid, or [thrift](hostile-hour.md) refuses it, and a memory of estimates would differ after a restart. So the market counts as rising while it is over 17/16 of the buried price. The coordinator replaces its payout to keep the lead.
- **What it costs.** Payouts of the hard hours paid 1.17 to 1.20 times the market, against 1.04. That goes on for six blocks after the last rise. A hostile coordinator can ask for as much in that time.
  Payouts under 25,000 vB, and those that would take over a quarter of their budget, bid as before.
- **Signers with low estimates.** A coordinator otherwise stays within what a signer that estimates a fifth less accepts. This bid does not, so a refusal ends it until the next block, at the cost of one round.

## The reorg, which no payer can make up for

The staged reorg puts two empty blocks in place of one. Whoever was paid in that block, or is due in the next, waits two or three blocks, and the backlog lasts for several more. The ideal payer fills every block, those too.
In the model, a payer that is ideal but for those two blocks is 0.29 over the ideal's mean, and **meets both targets in only 40% of the draws.** So that row cannot be met on three seeds except by luck.
We kept the ideal and the scenario as they are, and the report now also has that payer's `reachable_wait_blocks`.

## Four hostile coordinators in a row

A hostile leader puts its accomplices next in line, and each says that it is signing. These are the waits from depth 12 to the mempool in 12 draws of the simulation (`measure_the_longest_wait_of_each_draw`), whose story allows 3 s.

| Rules | Median, s | Longest, s | Draws over 3 s | Draws in which `Pad` was signed |
|---|---|---|---|---|
| 1.5 s for each, and again after each mined payout | 1.1 to 1.8 | 2.4 to 5.4 | 4 | 2 |
| The four share one turn, which a block does not restart | 0.7 to 1.6 | 2.4 to 3.0 | 1 | 2 |
| **That, and the three changes below** | 0.5 to 0.7 | 1.3 to 1.7 | 0 | 0 |

The draws with `Pad` ended early and gave no waits. Later ranks still get a whole turn each, so on starved machines at most four more coordinators step in at once.
We measured the last three only together, and each has a test that fails without it.

- **A device does not wait for one whose payout it has just refused as wasteful.** That lasts until the other asks for a fair one, or for one turn. With slow keys it waits all the same.
- **The script pays the newest seal.** A trace showed honest devices stepping in and then failing after 2 s, again and again. Saboteurs stalled their session, the gang paid that seal meanwhile, and the script then had nothing to pay.
  So no honest device won a race, and the gang was never doubted. Once one has won, its payouts take 80 ms.
- **One block that leaves out a fair payout is no stall.** In both draws that we traced, that had lifted thrift, and `Pad` was signed at over 120 sat/vB in a market of 5.

After the peak of a later run, `Pad` was signed at 128 sat/vB. The queue was empty, but UTXOs at an old address made a payout seem due, so two idle blocks passed for a stall.
A refusal now starts that count only if the device would make a payout itself.

## On new seeds

[docs/performance.md](checks/figures-of-4a0445d1.md#hostile-signers-peaks-and-large-recycles) has the rows, from 09e80be7. That machine's processors waited 1,998 s for their host in 863 s, against 7 and 33 s in the runs above.

- **The hard hours** were 0.021, 0.014 and 0.025 over the reachable mean, and had its p99.
- **The worst hour** was 0.93, 0.08 and 0.06 over the ideal's mean. Seed 321 missed, with 0.87 from `signing`, and its logs were not kept. [Four blocks closely follow another](stepping-in.md#the-worst-hours-seed-321) on that seed.
- **The hostile hour** paid 1.34 times the market on seed 313, where [an honest payer would pay 1.20](stepping-in.md#the-hostile-hours-seed-313).
- **Its seed 212** once had only 96.0% in the first block. With the old rules on three cores it had 94.2%. Seals stalled for up to 17 s at the end of a long interval, while honest signers took 3 to 4 s to answer, so we take the cause to be a lack of CPU.
  On 32 cores it now has 97.9%, with a mean signing wait of 121 ms, and the report puts nearly all the rest down to `sealing`. With only about ten blocks in the peak, one late seal can cost 2%.

## What is left

- A gang that only says that it is signing, and pays just in time, keeps a delay of about 1.9 s. One that says that it has paid gets the 30 s that mempools may lag. No attack plays either to its limit.
- The next payout is signed only once the last is mined. In a backlog at 60× that takes 0.1 to 0.5 s, so 1 to 5% of blocks come too soon. At real speed that is under 0.1%.
