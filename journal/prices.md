# Prices that follow the market, posted in the baton's mark

## The problem

Fees were flat: 2,000 sat for a withdrawal and 5,000 for a deposit. At 200 sat/vB withdrawals paid 27% of their cost, and anyone could
drain the reserve faster than they spent. But a fee is part of consensus, so every node must agree on the market fee rate.

Basalt's blocks cannot supply it. Nodes read them without the coins that they spend, and a miner can pay itself any fee. The signers
already agree on a rate for each payout, so the payout now posts one, times a margin that refills the reserve.

## What the books owe

With flat fees, the books knew what a payout had earned by counting its payments. Now the mark states a running total. We first
meant to copy the total from the header that the payout relies on. That counts the fees of withdrawals that are still unpaid, and sweeps
could then spend the money that their payouts need. So the total stops at the last paid withdrawal.

## What a deposit pays

A deposit is spent once, as one input, and is then merged with other coins. It pays the price for that input and 5% more. The signers work out
the fee and post it, so that the books need to know nothing of witnesses. The fee is the one that stood before the deposit's block, so a miner
cannot choose it by ordering transactions. We rejected a fixed size in genesis, because an input's size changes with the committee.

In steady markets of 5, 50 and 500 sat/vB, deposits paid 0.99, 0.98 and 1.02 times the cost of all sweeps.

## A reorg of a price

A header's price is checked as a credit is: a node parks a block until its own Basalt agrees. An undone credit stops the signing, but an undone
price is no reason to. That leaves a trap. Nodes that accepted a header before the reorg mine on it, and nodes that see it afterwards park it.

| Option | Result |
|---|---|
| Keep the first verdict, and let a seal decide | In the simulation, with half the devices cut off from Basalt during the reorg, withdrawals were still not saved 80 Basalt blocks later. |
| Accept a wrong price once 12 blocks are built on it | Not built. It ends the split, but lets a mining majority set any price. |
| **Judge unsealed blocks by Basalt as it is now** | Chosen. Nodes leave the blocks with the old price, and the same simulation finishes. |

The cost is a reorg of Larkspur's unsealed blocks, after a Basalt reorg that is six or more deep. A sealed block keeps its price. An audit
cannot tell such a block from one that cheated, because Basalt keeps no trace of the old branch, so it prints a warning and does not fail.

## What is left

- The margin does not cover the opening coins: with 1,333 of them at
  500 sat/vB the reserve fell to 55%. A margin of at most 2 recovers that only over many epochs.
- We expected a jump during a flood to be a problem of loss. The loss was 2.5 BTC, and the gain that followed was over 200, because the
  surcharge for the backlog multiplies the new price as well as the old one.

Those are single runs of `scenarios/fees/` at f6e2360, which spent by the script. At 1f51e72, with sweeps by the key path, the reserve stayed at 94.9% or more in every
steady market. Users paid 1.06 times the cost at 50 and 500 sat/vB. At 5 sat/vB they paid 1.92 times, against a goal of 1.3, since every deposit pays at least the 1,000 sat that opens an account.
