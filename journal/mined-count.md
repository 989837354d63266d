# Taking mined payouts off the backlog

## The problem

A withdrawal's fee doubles for every 4,000 unpaid withdrawals beyond 8,000. That bounds what the reserve loses when the market jumps, since a recorded fee is final and the price is an hour old.
But "unpaid" meant unpaid by the *buried* baton, and a baton at full speed is 16,000 payments ahead of that. An independent test of the limits showed what followed in a flat market.
A flood that offered the quote's `max_fee` moved at 2,000 a block where 3,219 fit, with whole blocks empty. At 10,000 an hour, users paid two to four times the plain fee. All of it was waiting for payouts to be buried.

## What no rule on buried blocks can do

For six blocks after a flood begins at an idle baton, the buried blocks look the same whether or not the market has jumped. To fill those payouts, a rule must let about 22,500 withdrawals in at the old price.
So it either leaves blocks empty or lets that many in after a jump. A better rule has to learn something from the unburied blocks.

## The options

| Option | Verdict |
|---|---|
| A `free_backlog` of 24,000 | Built, and the simplest. It meets both targets, but a jump or a stall lets 28,000 in at twice the old price or less, in place of 12,000. |
| The same with a doubling for every 1,000, to win that back | Not built. By our estimate the queue's tail at the peak falls by e for every 2,200, so a fee that rises by e for every 1,440 has no finite mean. |
| Assume that the baton has paid as much in the last five blocks as in the five before | Modelled. It reads only headers, but fails at an idle baton, lags behind random blocks, and grants its largest discount just as a jump hits a busy queue. |
| The header repeats the newest baton, and nodes check it | Not built. It has the best bound, but a reorg of one Basalt block would then undo Larkspur's blocks, or [split the nodes](prices.md#a-reorg-of-a-price) if they kept their verdicts. |
| Hold `max_fee`, and refund what was not needed | Not built. The flood is still turned away, since its fee is over its limit when it is recorded. |
| Each producer states what Basalt has paid, and nobody checks it | Modelled. It is right while all are honest, but one large pool gets either extreme. |
| **The same, and a block may move the count only by a step** | Built and chosen. |

The chosen rule is in [the formats](../docs/formats.md#the-mined-count). It treats the count as miners elsewhere treat a block's size limit: each nudges it, and the majority decides. Validation reads no Basalt, so no reorg can undo a block.
The step is 1,000, which is also the most withdrawals in a block, so the count keeps up with any flood.

A moving baton is not enough for a discount, because after a jump it moves at a loss. So an honest producer counts a payout's payments in the proportion of the buried price to that payout's own.
We first meant to stop at a payout that is a quarter dearer. Estimates move that much in a quiet hour, and each time the whole surcharge would have come back.

## The numbers

[`price_rules.py`](prototypes/price_rules.py) plays each rule against an ideal payer. The peak is 60 draws of 72 random Basalt blocks at 10,000 an hour. A flood offers twice the plain fee. The jump is from 5 to 1,500 sat/vB, as a flood begins.

| Rule | Mean fee at the peak, over the plain one | Draws within 1.05 | 50,000 at an idle baton: blocks, empty | BTC lost in the jump: idle, busy, if any fee is offered | Let into a stalled queue |
|---|---|---|---|---|---|
| Version 3 | 2.45 | 0% | 25, 8 | 5.6, 5.1, 15.6 | 12,001 |
| A `free_backlog` of 24,000 | 1.003 | 97% | 16, 0 | 13.0, 12.3, 23.0 | 28,001 |
| Extrapolated | 1.23 | 12% | 18, 2 | 5.6, 8.4, 15.6 | 12,001 |
| Stated freely, and a pool of 28% overstates | 1.016 | 87% | 16, 0 | 12.6, 11.9, 17.3 | 28,130 |
| Stated freely, and it understates | 1.42 | 0% | 16, 0 | 5.6, 4.9, 15.6 | 12,001 |
| **In steps** | 1.022 | 87% | 16, 0 | 5.6, 4.9, 15.6 | 12,001 |
| In steps, and a pool of 28% overstates | 1.018 | 87% | 16, 0 | 7.3, 7.0, 15.9 | 17,001 |
| In steps, and it understates | 1.044 | 73% | 16, 0 | 5.6, 4.9, 15.6 | 12,001 |
| In steps, and all overstate | 1.003 | 98% | 16, 0 | 13.0, 12.3, 23.1 | 28,130 |

So with every miner hostile, the chosen rule is as bad as the higher `free_backlog` is always.

We then ran three rules on real processes: five devices, one producer and a follower at 200× speed, on a busy machine. Twenty accounts sent the withdrawals, one of them over a third. Basalt made a block after every 20 of Larkspur's,
or at random at the peak. The higher `free_backlog` was release 0.4.0 with that setting in genesis, and its amendment was never written. Each figure is one run, in which every withdrawal was paid once and in order.

| | Version 3 | A `free_backlog` of 24,000 | In steps | Limit |
|---|---|---|---|---|
| Mean fee at the peak, over the plain one, on two seeds | 1.96, 4.05 | 1.000, 1.002 | 1.003, 1.039 | 1 |
| 50,000 at an idle baton: blocks, and empty ones | 28, 10 | 16, 0 | 17, 0 | 16, 0 |
| Their mean wait from submission, in blocks | 12.3 | 8.4 | 8.9 | 8.3 |
| Their mean fee, over the plain one | 1.51 | 1.31 | 1.69 | 1 |
| A flood at a moving baton: the mean payout of 12 | 2,000 | 3,219 | 3,216 | 3,219 |
| The jump at an idle baton: let in, and BTC lost | 12,001, 5.55 | 28,001, 12.96 | 12,038, 5.57 | |
| The same at a moving baton | 10,937, 5.05 | 26,668, 12.34 | 11,494, 5.32 | |
| Let into a stalled queue | 12,001 | 28,001 | 12,001 | |

On three new seeds the chosen rule's mean fee at the peak was 1.010, 1.003 and 1.019. Two more floods took 16 blocks each, and the wallet paid a list of 30,000 in 11, with none empty.
At the peak the mean wait from submission was 1.9 to 2.1 blocks under all three rules, since those users offered any fee.

The limit is the count over the 3,219 payments that fit in a payout. The first payout holds only what eight Larkspur blocks have recorded, and whether that reaches 1,715 decides between 16 blocks and 17.
The loss is what the withdrawals at the old price cost beyond their fees, if all are paid at the new one. We raised the daily limit for that, which would otherwise have stopped the payouts at 5 BTC.

A network that 0.4.0 founded paid 16,000 with three of its eight nodes upgraded, in eight blocks with two empty, as before. After the amendment it paid 24,000 in eight with none empty, and the audit passed.

## What it costs

- **A queue that really is long still raises the fee.** In one draw of eight, Basalt's gaps leave over 8,000 unpaid for long enough to lift the mean fee of 12 hours over 1.05. A flood pays more than under the higher `free_backlog`, and is paid no later. That is the bound at work, since those withdrawals are exposed to a jump.
- **Miners have a say in fees.** They gain nothing by it, since fees go to the reserve. A majority can bring back the fees of version 3, or the exposure of the higher `free_backlog`.
- **A reorg of Basalt adds the payouts that it undoes to that exposure.** We [had missed this](bugs/reorg-adds-to-a-jump.md).
- **The state has one more number,** with a row, a field in a block's delta and a part in a snapshot. Each exists only while the count is above the buried baton's, so everything that versions 1 to 3 write keeps its bytes.
- A block has 14 more bytes while the buried baton's backlog is over 4,000. A producer reads five more rows for each block.
- A network that 0.4.0 founded keeps the old fees until it has amended.

## Tests

`crates/chain/tests/chain/mined_count.rs` plays the flood, the jump, the stall, liars, reorgs of both chains, a restart, a snapshot and the amendment at a hundredth of the size.
In the simulation, `producers_take_mined_payouts_off_the_backlog_and_reorgs_of_those_undo_no_fee` has real books supply the count. The three judges each follow the count by the document.
