# When Basalt refuses a transaction

## The problem

Every refusal was taken for a lost race with a pin: wait 25 ms, raise the fee, sign again. With servers that refused a payout as `dust`, an independent test counted 1,418 signed payouts in 20 s, whose
rate rose from 5 to 64 sat/vB. A refused forward was built again from the same deposits, so one bad input held up all of a set's deposits.

## What was chosen

Core has one error code for nearly every refusal, so its words decide. Five phrases are about the fee, and anything else keeps the fee and multiplies the pause by four, from 0.1 s to 8 s. A fee that is refused twice for
the same txid could not be raised, and pauses too. A Basalt block ends the pause.

The longest pause is 8 s so that a mended server pays within ten seconds. All 15 devices step in when all servers refuse, which at 8 s each would be two signings a second. So a device's longest pause grows with its rank.
I expected under 30 signings a minute from 15 devices, and measured 39 for a sweep and 36 for a forward.

## Finding the input

Core does not say which input it dislikes.

| Option | Why not, or why |
|---|---|
| `testmempoolaccept` on parts | Each part must be signed first, so it saves nothing. |
| A random pause for each deposit, as in Ethernet | Fresh deposits are punished with the bad one, and the time to get through has no bound. |
| **Halving** | The next forward takes all other deposits and half of the suspects. It begins at the second refusal, since one can be a lost race. |

A half that is accepted holds the connector until the next block, so the last innocent deposit of n can wait log n blocks. A server that refuses everything makes a culprit of each deposit in turn. So one culprit is tried again
after each pause, and when Basalt takes one, all are cleared.

A payout's and a sweep's inputs are derived by every signer, and their terms have no field for leaving one out. Adding one would change the wire, and would let a hostile coordinator choose many small inputs. The only
input of theirs that we know Basalt to refuse is a [young coinbase](coinbases.md), which the books now know. A refused sweep holds up no other batch, but it does hold its own 98 coins.

## A payout's input, looked at again

We still know of no mature coin in the books that Basalt refuses, so such a coin would still hold the queue. Two rules could end that.

| Option | What it costs |
|---|---|
| After some blocks without a payout, every builder leaves out the coins that the Basalt height selects | The first payout after any outage could lack the coins that it needs, and wait a block. |
| The coordinator names coins to leave out, in the field of the terms that version 3 no longer uses | Devices need a new rule of thrift, or a hostile coordinator could skip the large coins and spend the day's fee limit on small ones. |

We built the first under version 4, and took it out again. [prototypes/coin-lot.patch](prototypes/coin-lot.patch) has it.

Once the next withdrawal had waited for eight blocks without a payout, each block drew half of the coins to go last. The draw counted only if the payout paid as many withdrawals, with at most 48 more inputs. We thought that this took away its cost. A lone withdrawal behind a refused coin was then paid after ten blocks, but an independent test on real processes showed two faults.

- **It harmed ordinary outages.** The chains do not say why nothing was paid. After an outage of 15 blocks the draw took 41 inputs in place of 2, and the reserve lost 853,000 sat in place of 33,000. The next plan fell back to the small payout, which could not replace the large one, so ten later withdrawals missed the block.
- **It was incomplete.** If a later withdrawal needed the coin, or the queue filled a payout, no draw paid as many. The first withdrawal was then unpaid after 40 blocks.

That is too much to pay for a coin that nobody knows of. Only the second rule can act on Basalt's real refusal, and it needs a new field and a search like that for deposits. `a_coin_that_basalt_refuses_holds_up_no_withdrawal_that_the_others_cover` is still expected to fail.
