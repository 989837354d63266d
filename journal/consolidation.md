# Consolidating during the epoch

## The problem

With four devices and six members down, a swept UTXO takes 285 vB against 58 by the key path. In the hard hours, moving 24,000 UTXOs was 84% of all
that the run paid. The target was a third of that, if the signers were up for three hours before.

## The limit

Each UTXO must be spent once, at 58 vB, which is 0.20 of 285. What is left for the recycle costs 285 again. We leave 1,755 of 24,000, so a flat market gives
0.93 × 0.21 + 0.07 + 0.01 = 0.28. A market that rises after the outage begins makes it less.

## Options

| Option | Why not |
|---|---|
| Payouts take small UTXOs along | A payout is signed again for each Larkspur block, about 20 times before it is mined. It would take 1,700 inputs in each of 14 blocks, and withdrawals would wait for all that signing. |
| A merge pays its fee from its own UTXOs | Devices can keep it back until the reserve is spent, and the vault is then short. Only a fee output ties a fee to the budget of the block that made it. |
| Only payouts by the key path fund it | It saves up to 96 idle fee outputs while a signer stays down, or about 31,000 vB an epoch. But when a signer fails, the replacement shrinks and must still pay the old fee, which can hold up its payments. |
| Keep the largest UTXOs by value, say half of the vault | It would keep about 500 in place of 1,755. A large withdrawal could then conflict with a pending consolidation in its first block. |
| Take the largest of the small ones first | It helps a large withdrawal more, but a stranded consolidation would lie just where payouts reach next. |
| **A sweep that stays at the baton's address** | Chosen. It needs no new message, stored row or kind of proposal. |

We call it a consolidation, as Bitcoin does. *Gathering* already means what payouts do for a large withdrawal.

## What had to hold

- **Hostile devices waste no more.** A fee output can be burnt only with 98 UTXOs by the key path. It holds 162 vB at the posted price for each of them, and the recycle's would hold 1,400.
  Both come from the same half of the daily limit. Devices could choose a dear hour, so nothing is funded above twice the buried price or a tenth of `fee_cap`.
- **No payout waits.** The fee outputs are added last, and a consolidation never takes a UTXO that the payout of the same block could need. One case remains.
  A consolidation may be stranded by a rise while the key path is down, and withdrawals may then use up all 1,755 larger UTXOs. We assumed that the payout would evict it as it does a pin. A test showed that it
  never did, since a coordinator uses the allowance only against a pending payout. It now looks for the consolidation once Basalt has refused, and pays for that. The allowance of a first block may be too small, so this can cost one block.
- **No credit is lost.** We first assumed that UTXOs at the baton's address carry no claim. A reorg can put the handover ahead of a deposit that is already consolidated, so claims must follow a consolidation too.
- **The recycle is not misled.** Fee outputs at an address tell the next handover that it is funded, and their spending that sweeps flow. So these are listed apart, and count as ordinary UTXOs once the baton has left.

A node of 0.3.0 would call such a payout a lost baton, so it all waits for version 3 of the rules. Every signer derives the fee outputs, so the switch that turns it off is in genesis.

## Figures

    scripts/large-recycle BINARY warned SEED OUT    # three hours with everyone up, and then the hard hours
    scripts/large-recycle BINARY calm SEED OUT      # nobody goes down, and the market is flat

On seed 7802 and a crowded machine, `warned` left 2,182 UTXOs for the recycle, and all sweeps together paid 11.8 million sat. Every promise held.
The build before this work paid 149 million in `cold`, where the crowded machine drew its recycle out to 25 blocks, so that is no fair comparison.

[This measurement](prototypes/consolidation-fees.rs) runs the real signers in simulated time, with 24,000 UTXOs, a flat market of 5 sat/vB and 18 blocks before the boundary. It counts all that the vault paid, payouts included.

| At the boundary | Without, sat | With, sat | Ratio | The recycle's blocks, without and with |
|---|---|---|---|---|
| Four devices and six members are down | 35,620,577 | 9,495,125 | 0.27 | 8, 2 |
| Everyone is up | 7,312,059 | 7,383,717 | 1.01 | 3, 2 |

The hard hour now consolidates before its peak, so its recycle moves about 2,000 UTXOs. `whole-recycle`, `five-regions`, `recycle`, `large-recycle` and `worst-recycle` still move them all.
