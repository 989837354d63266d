# Sharing the reserve between sweeps and payouts

The floor remains, but the budgets for sweeps in this entry have been deleted: [fee-limit](fee-limit.md) replaced them.

## The problem

A signer does not know which other sweeps are pending, so it applies a budget to an address's coins as a whole. That budget was half the
reserve, divided equally among the retired addresses that held any coin. This went wrong in two ways.

- A stranger who sent 330 sat to each old address divided the budget by the number of epochs there had ever been. Such a coin can never pay
  for a sweep, so it stays. With enough of them the real recycle could not afford one coin. The dust budget was divided in the same way.
- Half of the reserve in every block is all of it in the end. A recycle that cost more than the reserve emptied it, and then neither
  payouts nor the next handover could be paid for.

## The options for sharing

We compared these on paper, and built the last.

| Option | What goes wrong |
|---|---|
| Equal shares, leaving out addresses that hold only dust | The attack costs about 12,000 sat an address in place of 330. |
| One list of all retired coins, largest first | A large address whose committee is gone takes the whole budget until its deadline. |
| Shares in proportion to value | A small late deposit beside such an address never gets the cost of one input. |
| Equal shares, with what one does not use passed on | One modest coin at each dead address still pushes every share below the cost of a coin, when the reserve is small. |
| **Richest address first, each taking at most half of what is left** | A stranger can halve the recycle's budget, but no more, unless he gives the vault more than the address holds. |

## The floor

Sweeps may spend half of what the reserve holds above a quarter of its target. We tied the floor to the target and not to the market fee
rate, because a floor that rose with the market would stop every sweep of a small vault just when an operator least expects it.

Coins that the next recorded withdrawals need may be swept below the floor, since the floor exists to get those paid. Each address is asked
for the whole missing amount, because a signer cannot know which addresses still have signers.

Looking for other ways past the floor, we found one. A handover takes up to 48 spare coins along, and paid for them from the payouts' half
of the reserve. It now pays for them from the sweeps' budget, and takes none at the floor.

Payouts used to get the whole reserve when there was nothing to sweep. Anyone could end that with one coin at an old address, so they now
always get half, and the rule is gone.
