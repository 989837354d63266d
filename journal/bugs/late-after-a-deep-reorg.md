# Deposits and a sweep were late after deep reorgs and an emergency

Three of its four causes are mended, and [the last section](#the-causes) has them. We found it after the code of release 0.4.0 was frozen.

`larkspur sim --seeds 30420000..30420400` ran for five minutes at 687ac52a. Of the 117 seeds that ended, five had work left when the calm was over. The same five fail at 4faedb80.

| Seed | What was left | What came before |
|---|---|---|
| 30420177 | One deposit could pay for its forward, and had none. | A deep reorg had undone a credit. |
| 30420005 | The same | Several had, beside a hostile device. |
| 30420140 | Two mined deposits had no credit. | Several had. |
| 30420150 | 75 had none. | Several had, and a hostile device was still at work. |
| 30420162 | One UTXO lay at an old address. | Sweeps were going by the emergency leaf. |

In each, the hosts were ready and every withdrawal was paid. The judge's message does not say whether credits are missing or too many, so we first feared a double credit.

We played all five again with a build that prints that, and that allows more calms of 120 s. Credits were missing. **Each seed finished within its second calm, and then passed all its closing checks.** So the work is late, and neither stuck nor wrong.
We have not found out why it is late, and have left the judge's limit as it was.

CI's 80 seeds of version 3 pass, and 45 other new ones had no failure of this kind. So we do not know the rate well. Two of the five are kept as expected failures.

## The causes

An independent test traced all five seeds in release 0.4.0. **"Neither stuck nor wrong" was false:** one deposit was stuck, and its seed passed only because the judge stops asking once a set has retired.

| Seed | Cause | Now |
|---|---|---|
| 30420177 | A reorg left one forward behind another. | [The later one is moved](../chained-forwards.md). |
| 30420005 | A coordinator went round a saboteur by a one-key leaf. The other devices priced its joint forward for the key path, and called it wasteful for as long as too few had asked. | A joint forward may pay for the aggregate keys that sign it, as any other may. A hostile device can thus add up to 290 vB for each input at the market's rate, within the deposits' limits. |
| 30420162 | A batch of dust was funded for one input by the script, although a retired set leaves four connectors. | Under version 4 of the rules it is funded for up to four. |
| 30420140, 30420150 | The harness begins its last calm while slow hosts still read Basalt again. | Not changed. |

Version 4 draws every seed anew, so the two expected failures no longer showed their harm. Each gave way to a test of its cause, which fails without the fix: `a_deposit_neither_waits_nor_pays_for_a_later_forward_…` and `the_connectors_of_a_retired_set_go_in_one_sweep_…`. The joint forward has `a_higher_limit_pays_for_the_keys_by_which_a_joint_forward_goes_round_a_saboteur`.

Our first fix counted only dust. At 1 sat/vB a connector is none, so two of the four were still left, as in seed 30520165. It now counts all of a batch's coins, which `so_do_they_in_the_cheapest_market` shows.

Still to do: the judge should keep a deposit due once it has been due.

## Seed 30520200

In this seed of release 0.4.0, a deposit of 0.66 BTC was due for 35 blocks and never proposed. We played it again with logs of every node's waiting payments and watched addresses.

Only one node knew the address, and it never read the payment's block. That node was reading Basalt again after a deep reorg, at three blocks a second. At 174 s its books were at block 59 of 114, with the baton still at the first set, so it gave out an address of that set. The payment was mined in block 120. A second reorg set the node back, and it had reached block 119 at 255 s. It connected no further block before the run ended at 272 s, and block 120 would have been the next. No other node ever watched that address.

So the forwards were not at fault, and our first guess, that a revived set's watches had been dropped, was wrong. The simulated depositor takes an address straight from a node's books, pays it without waiting for `copied`, and announces its payment only if that node is down or wiped. We did not trace why the watch was never sealed.
