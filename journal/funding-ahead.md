# Funding the next sweeps while the last are being mined

## The problem

With signers down, 80,000 UTXOs took 32 blocks where block space allowed 25. A payout makes at most 384 fee outputs, whose sweeps then fill ten blocks. The rules took any fee output that was three blocks old for too small, and sent one of twice its size.
That used up the daily limit on sweeps that only waited for room. Only the newest fee outputs moved batches, and always the first batches, so no round could be signed until the last had been mined.

## What we chose

The books already keep what the last blocks spent, so the chain itself tells a queue from a stall. [The policy](../docs/signing-policy.md#sweeps) has the rules, and `ledger/src/tx/funding.rs` the code. The budgets, the floor and the daily limit are unchanged.

- **Sweeps flow while three blocks have moved ten batches' worth of UTXOs.** If one sweep counted, a hostile device could put off the larger fee outputs for eight days. If a sixteenth of the queue counted, it could for about 180 blocks.
- **A fee output is spare only if a later one is twice its size.** Every round that replaces another already was, so the books store nothing new.
- **A later batch gets twice what the last ones cost,** up to what the script needs. It is funded once the waiting fee outputs would last only four more blocks, and fee outputs take the batches in the order of their age. A fee output is tied up for about nine blocks, until its change is buried. Enough for the script would tie up 2.3 of the limit's 2.5 BTC. A fixed size for two keys would tie up 3.7 BTC with everyone up, since a block then holds 170 sweeps.

We did not simply allow 850 fee outputs. They would take a third of the handover from payments, and the same gaps would return above 80,000 UTXOs.

## Figures

`cargo run --release -p ledger --example recycle -- UTXOS VBYTES` signs at once, and mines what fits. It shows the rules alone, in blocks.

| UTXOs, and vB for each | Before | First try | Now | Block space allows |
|---|---|---|---|---|
| 24,000, 270 | 8 | 8 | 8 | 8 |
| 80,000, 58 | 10 | 9 | 6 | 6 |
| 80,000, 270 | 26 | 24 | 24 | 24 |
| 80,000, 550 | 51 | 49 | 49 | 47 |
| 150,000, 270 | 48 | 44 | 44 | 43 |
| 1,000,000, 58 | 107 | 64 | 62 | 61 |

The first try shared the budget among one payout's batches, and left the next payout nothing. It is now shared among all that are left.

On real processes we played `whole-recycle --outputs N --nodes 8 --keys 200 --speed 60 --epoch-blocks 560 --hours 7 --share-derivations`. Twelve runs overlapped on 32 cores, both builds at once, and each seed ran once. All reached their closing checks, and every promise held.

| 80,000 UTXOs, seeds 4211 to 4213 | Before | Now |
|---|---|---|
| Blocks, and what block space allowed | 35/25, 29/22, 41/29 | 27/25, 22/22, 31/28 |
| Paid in the first block meanwhile, % | 91.7, 99.4, 90.3 | 98.7, 98.8, 99.4 |
| Mean signing wait, ms | 633, 102, 1,506 | 96, 109, 94 |
| CPU of all processes, s | 1,515, 1,202, 1,177 | 920, 815, 919 |
| Most of the daily limit in use, BTC | 2.39 | 1.78 to 1.87 |

With 24,000 UTXOs, seeds 4221 to 4226 took 9/9, 10/9, 13/9, 8/8, 8/8 and 9/9. The handover funds all of those, so the new rules earn no credit there.

## Wrong guesses

- **The misses with 24,000 UTXOs seem to come from the machine, and not from the rules.** One sweep costs the whole network about 0.4 s of CPU, so a block's worth takes 15 s, and at 60 times real speed a block comes every 10 s. In the run that took 13 blocks, the shared cores signed about four sweeps a second, and six of the first eight blocks came within 4 s of the last.
  Seed 4226 started last, and signed all 248 within one block of 20 s.
- **Backups took the new fee outputs for a stall.** They looked for a fall in the number of unsigned batches, which payouts now refill. On three overloaded cores, about 6,500 sweeps were signed to move 2,700 batches. Unfunded batches now count too. In the test that takes 93 sweeps in place of 108. The runs above were made before this repair.

## What is left

- If signers fail after sweeps have flowed by the key path, the later fee outputs may pay for only a third of a batch by two keys. Those sweeps wait three blocks, and we saw them take 35 UTXOs each. The next fee outputs follow the new cost.
- If others leave Basalt room for fewer than ten batches in three blocks, fee outputs are doubled as before.
- A handover still spreads a short budget down to the key path. Nothing on the chain yet says which path the old signers will need.
- In a rising market every pending sweep is signed again at each rise, although only one block's worth can be mined. Replacing only the first two blocks' worth would save most of that. We did not build it.
- Each block drops up to four sessions, which costs about three sweeps' time. The signing library also blinds its context again as it signs. That guards the key, so we left it.
