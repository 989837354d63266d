# A recycle in a rising market

## The problem

In the hard hours, 24,000 UTXOs took 12 to 16 blocks where 8 or 9 had room. The market rises by 15% every block and a half, and each rise strands every pending sweep.
The target was the limit plus two, which is what the staged reorg's two empty blocks cost any recycle that meets them.

    scripts/large-recycle BINARY cold SEED OUT

## The limit

At speed 60 a block comes every 10 s and holds 33 sweeps, and six cores sign about eight a second. So a rise leaves Basalt short for 4 s in every 15, however well the rest is done.
[A model](prototypes/stranded-sweeps.py) with nothing else in it gives these means over 300 seeds:

| Sweeps a second | Pending at most | Bid over the market | Blocks over the limit | Signings of each input | Fees over the market |
|---|---|---|---|---|---|
| 8 | all | 2% | 2.14 | 2.79 | 1.02 |
| 8 | two blocks | 2% | 2.16 | 2.42 | 1.02 |
| **8** | **two blocks** | **19%** | **0.63** | **1.45** | **1.14** |
| 8 | three blocks | 19% | 0.54 | 1.65 | 1.15 |
| 8 | two blocks | 19%, renewed at each rise | 0.38 | 2.01 | 1.17 |
| 8 | two blocks | 37% | 0.49 | 1.23 | 1.27 |
| 32 | all | 2% | 0.29 | 3.71 | 1.02 |
| 32 | two blocks | 2% | 0.29 | 2.36 | 1.02 |

We had guessed that signing less would save the blocks. It saves only CPU, since the first sweeps are signed first anyway. Only a lead or quicker signing saves blocks.

A lead costs money, and at real speed with software keys it would buy nothing: 4 s are then lost in every 900. So coordinators pay it only where a block's worth takes over a tenth of the time between blocks.
That means slow devices, or a lab at speed 20 or more. **The lab's figures therefore include a lead that a real network with software keys does not pay or need.**

## What changed

| Switch | Change |
|---|---|
| `window` | A pass takes only two blocks' worth of each address's batches, and asks Basalt about no others. |
| `wake` | A rise begins a pass at once. An idle coordinator used to rest for up to 3 s. |
| `excuse` | A backup gives the coordinator one more look after a rise, which it used to read as a lack of progress. |
| `evict` | Sweeps that share a conflict go one after another, and the later ones do not pay for it again. That was why devices refused honest sweeps: they looked, and the rival was gone. |
| `skip` | A failed batch is left behind. It takes two in a row to end an address's pass. |
| `place` | Under version 3, a late UTXO joins the last whole batch and not the first. It needs no new state, since only a late UTXO carries a claim or a surplus. |
| lead | Under version 3, the bid above. Payouts bid over it. |

`sweep::batches` also makes batches only as they are asked for, so building one no longer builds those behind it. We did not time that by itself.

## What each gained

[This measurement](prototypes/rising-recycle.rs) plays the real coordinators and signers in simulated time, with 122 batches of 21 UTXOs, 16 sweeps in a block, about five signed in a second, four devices down and a late deposit in three blocks of five.
The limit is 9. It has no payouts and no reorg. Seeds 100 to 107 were not used for tuning.

| Build | Blocks | Mean | Sweeps signed | Refusals | Fees over the market |
|---|---|---|---|---|---|
| Everything off, as before | 10, 10, 12, 11, 10, 10, 13, 12 | 11.0 | 318 | 588 | 1.38 |
| All but the lead | 9, 10, 11, 11, 12, 11, 11, 11 | 10.8 | 302 | 0 | 1.03 |
| **All** | 10, 10, 10, 10, 10, 9, 9, 11 | 9.9 | 196 | 0 | 1.12 |
| All but `place` | 10, 10, 10, 10, 10, 11, 9, 13 | 10.4 | 196 | 0 | 1.12 |
| All but `place` and `evict` | 10, 10, 10, 12, 10, 10, 9, 13 | 10.5 | 191 | 27 | 1.27 |
| All but `window` | 9, 10, 9, 9, 10, 10, 9, 11 | 9.6 | 271 | 1 | 1.11 |
| All but `wake` | 10, 10, 10, 10, 10, 10, 9, 11 | 10.0 | 196 | 0 | 1.11 |
| All but `excuse` | 10, 10, 10, 10, 10, 9, 9, 11 | 9.9 | 197 | 0 | 1.12 |

`evict` saves the fees and the refusals, the lead about one block and a third of the signing, and `place` half a block. `window` saves a quarter of the signing and costs a third of a block.
Eight seeds do not tell `wake` and `excuse` from nothing. This measurement is kinder than the hard hours, in which the old build took 12 to 16 blocks.

On real processes we have one run of each build, on different seeds, and both on a machine with three times as many busy threads as cores. Every promise held in both.

| `cold` | Blocks, and the limit | Sweeps' fees, sat | Warnings of a sweep refused as wasteful |
|---|---|---|---|
| Before, seed 7801, with one more rise | 25, 9 | 149 million | 66 |
| After, seed 7803 | 14, 8 | 72 million | 0 |

That is a miss. The staged reorg took two blocks, and five others came before enough was signed, at about three sweeps a second.

## What stands in the way

- **Only four sweeps are signed at once,** so a slow round trip or a crowded machine sets the pace. The model above says that twice the pace would remove two thirds of the lost blocks. We did not try more.
- **A market that rises about threefold outgrows the fee outputs.** Sweeps then take part of each batch, and what they leave is funded only once they are mined. One seed lost three blocks that way.
  Funding everything again in advance would make the old fee outputs spare, and they could go home only after the last sweep, which costs a block. We did not build it.
- **MuSig2 is no cheaper.** The `secp256k1` crate blinds its context again after each nonce and each signature, which is about two fifths of a signer's work. Avoiding that takes `unsafe` calls or our own curve code,
  and gives up a defence against side channels on the keys of the vault. Sweeps were half of the CPU in the hard *hours*, but only 45 s of 990 in the flat market of the hard *hour*.
- **Signing each input once** would need the fee to be raised without it. With `SIGHASH_ANYONECANPAY` a kept-back input is no longer tied to its fee output, and a child would spend what is not mined.
