# Spare connectors

## The problem

Every forward of a set spent that set's one connector. When the market left a forward behind, and its own deposits could pay no more, it kept the connector.
A newcomer had to evict it, which takes its whole fee. The rule that we wanted is that a deposit which can pay for a forward of its own is never held by those that cannot.

## The options

Only the last two were built.

| Option | Why not, or why |
|---|---|
| Let a numbered address's higher limit pay for the eviction. | It passes both reported cases and not the kind. A thousand tiny payments pay 500,000 sat at 5 sat/vB, which is five times the limit of 1 BTC, and a plain address has no higher limit. It would also let one hostile device make any large deposit pay its whole limit. |
| Charge unequal shares, so that the small deposits stay in and pay what they can. | The newcomer then pays their deficit, which grows with the rise and with their number. |
| Chain a child on the stale forward. | The same deficit. |
| Keep each forward so small that any newcomer can evict it. | On paper that allows about 320 deposits a block at 5 sat/vB, and 23 at 60 for addresses from a quiet day. Worse, it does not survive a replacement. Deposits near their limit can follow the market only in bulk, and that multiplies the fee. |
| Have a payout evict the forward, at the reserve's expense. | The baton's set cannot spend the connector of an older set, and most deposits go to those. |
| Have a payout replace the set's connector in the books. | That changes how nodes read Basalt, so it needs new rules, and a node that upgraded late would have other books for good. |
| **Let a forward spend a second connector, which a payout makes.** | Chosen. The books already hold a second connector as ordinary dust, and read its spend as a forward, since that happens to the eighth. Only the policy changes. |
| **Put no deposit in a forward that it could not leave.** | Chosen too. No spare helps a deposit that is inside the stale forward. |

## Why a spare is as safe as the connector

A withheld forward must not pay a set whose keys are gone. A set is not safe to forget while any coin lies at its address, so the spare has been swept by then, and the forward is void.
A forward must also descend from a payout, or a reorg could put it ahead of the handover that names its address. The books know a payout only by its baton, so a spare is an output of the payouts of the last 12 blocks' batons, and serves once.

## Who uses one

A device that finds all of a set's connectors held by stale forwards, which it cannot replace, asks for a spare in its next payout. Only a deposit that can pay for a forward of its own goes by a spare.
To hold that one too, the market must rise by the ratio of a lone forward to one input, which is three to five. The policy allows a set four at a time.

## What it touched

- A spare is dust, so the next recycle sweeps it. A forward of it could then hold up a whole batch of real coins, and a hostile device could stage that. A sweep may now leave out the coins of 330 sat. That also frees a batch from a stale forward on an expired connector.
- Under 5.7 sat/vB a payout would take a coin of 330 sat as an input, and Basalt would refuse it for the conflict. Payouts now take none.

## What we got wrong

- The bound on a forward with a large deposit first had a fallback: if no group could leave, take all who can pay. The coordinator tries two ways of charging and took the larger result, so the fallback of one beat the sound choice of the other.
  It made a forward of 31 and at once replaced it with one of 301. We had first blamed the deposit fee, which rises with the market, and the allowance for that stayed.

An independent attack on real processes then found three faults in what we had landed.

- **Any bare coin of 330 sat counted as a spare, and we had argued that a stranger's gift was harmless.** A reorg of three blocks put an honest forward of such a gift ahead of the handover. The books took it for a theft, and 1 BTC was called stolen.
  We weighed counting gifts once the handover is buried, which leaves the same loss to a deep reorg, and marking spares in the books, which would differ at a node that upgraded late.
- **The rich always went first,** and we had put the smaller forwards down as a cost. One deposit of 10 BTC in each block held the others to 14 a block at 60 sat/vB, so they starved. Now whoever has waited longer goes first, and the others then fill a whole forward.
- **What was left of the fallback still trapped a large deposit,** in the replacement of a stale forward, when the market rose twice. The fallback is gone. Such a deposit is left out, and goes by a spare.

The same attack noted that the devices' thrift saw no progress while the set's own connector was held, so that one stall might let every later forward overpay. We wrote a repair and took it out again, since we could not stage the stall: the device still refused after two blocks.
We think that this is because its pool is empty for a moment after each block, which ends the count.

A second independent attack found that the turns had a hole. The coordinator still took the larger of its two ways of charging, and at 400 sat/vB only the smaller group held a deposit of 10 BTC. It waited 25 blocks while 690 younger payments passed, which 0.2.0 did not do.
The same comparison had hidden the fallback above, and we had mended its input rather than the comparison. Now the group with the oldest deposit wins, and size only breaks a tie. `nor_does_a_crowd_in_every_block_starve_a_large_deposit_in_a_dear_market` shows it. Nobody has attacked this last change.

## What is left

A spare takes a payout. None is made while signers are paused, the reserve is empty or the market is over `fee_cap`, and the attack showed the old wait during a pause.
`a_deposit_gets_past_a_stale_forward_while_no_payout_can_be_made` is expected to fail. Spares that are made ahead, and that the books keep as connectors, would end this. That takes new rules.

We looked again for a way without new rules, on paper only, and found none that mends the kind.

| Option | Why not |
|---|---|
| Send crowds of small payments by a spare, and keep the set's own connector for the rest. | Forty ordinary deposits and a steep rise still hold the connector, and a crowd could never go without a payout. |
| Allow a payout that only makes a spare. | An empty reserve cannot pay for it, and it breaks the promises of the pause and of `fee_cap`. |
| Count a gift of 330 sat once the handover is very deep. | Somebody must notice and pay, and a deeper reorg loses the deposits. |

We then built one more. A forward with payments that can afford under 10,000 sat was kept to a fee of 16,384 sat, which any newcomer can evict. The marked test passed.
But 300 tiny payments no longer cleared in time, and in `whatever_the_market_leaves_behind_each_deposit_that_can_pay_alone_arrives` a deposit of 7 BTC was left waiting while payouts ran. That is worse than the bug, so we took it out.

We then built spares that are made ahead, which need no new rules after all: a spare lasts for as long as its payout's baton is the newest. Coordinators asked for one whenever the baton's set had none, and the marked test passed.
But a spare serves once, so a second deposit, four blocks later, waited as before. It would take a spare every 12 blocks for each of seven sets, out of the reserve, to let one forward through. We took it out.

Since [payments no longer age out](aged-deposits.md), and no set retires without a payout, this now delays a deposit and no longer keeps it from being credited.

A hostile device could also put a large deposit into a large forward that underpaid. Devices now [refuse that](bugs/hostile-forward-holds-a-deposit.md).

## Cost

The peer protocol is version 6, since the terms of a forward and of a sweep each gained a field. All nodes must restart together.

A deposit behind a stale forward waits one block more, and the reserve pays for a payout and for sweeping the spare. When a crowd and a deposit with over five times their limit wait together, they may go in different blocks. Deposits with like limits still fill a forward.
