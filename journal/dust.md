# Paying for dust

The way of paying for dust in this entry has been deleted: the fee outputs of [fee-limit](fee-limit.md) replaced it.

A coin that is worth less than the fee for its input could be swept only beside a larger coin at the same address, since a transaction
spends from one address. After a recycle there is no such coin, so small late deposits stayed for ever, against promise 4. The budget also
priced every dust coin at the largest script, which let about 150 through in a block at 10 sat/vB, whatever they really cost.

With the key path an input is 58 vB. At 10 sat/vB a coin of 330 sat then loses 250, and 3,000 of them fit in the budget of 1,000,000 sat.
What was left was to get the reserve's money into the same transaction.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Keep a large coin back at each old address | It leaves real money with retired keys for good, and one coin pays for one sweep. Once it is spent, the next late deposit is stranded. |
| Let a sweep take one input from the address in office | Two signer sets must sign one transaction, so a sweep needs both to be online. It competes with payouts for coins, and the judges could no longer say that a transaction has one set of signers. |
| Sweep at the rate that the dust can pay, and let the next payout pay for it as a child | Payouts would share clusters with sweeps, and every replacement and pin rule would have to allow for that. |
| **A handover sends small coins back to the old addresses** | Chosen. |

## What was built

A handover may pay up to 16 subsidies, each a sixteenth of `dust_budget`. A sweep may lose on dust no more than the subsidies that it spends.

Our first plan kept the books' running total of what dust had cost, beside the subsidies. But signers do not know which other sweeps are
pending, so that total has to be checked against the largest witness that any of them could have. That is either ten times too strict, or
lets a coordinator spend the budget once for each way of signing. A subsidy is a coin and can be spent once, so it makes the total needless,
and we removed it. Tying subsidies to handovers gives "once an epoch" with no counter, and needs no payout of its own.

The price is that money goes to retired keys, at most the budget in an epoch, and that dust waits for a handover. An address gets nothing
while it holds an earlier subsidy, so signers that are gone strand one round at most. A hostile coordinator can leave the subsidies out or
sweep them home alone, which delays the dust by an epoch each time.

Today a payout that may spend the dust budget also pays for the dust at an address that has just been sent fee outputs for its other UTXOs.
From that budget, a batch of dust or of very small UTXOs gets enough for the key path, and at least enough to move one UTXO by the script.

## Measured

`scenarios/dust.json` sends 2,400 deposits of 330 sat, and 200 each of 450, 600 and 1,000 sat, to an address that has been emptied, with the
market at 10 sat/vB. In one run on 27 processes, 400 paid their own way in the next block. The next handover paid 16 subsidies, and the other
2,600 were swept in the two blocks after it, in 12 sweeps. All 3,000 held 1,202,000 sat and cost 1,744,433 in fees. The subsidized sweeps lost
630,926 sat, and the rest of the subsidies came home.

In the custody tests, 3,000 coins of 330 sat go after one handover, and 6,000 at two addresses after two.
