# Backups that step in for nothing

## The problem

Three misses were left after [hostile-hour](hostile-hour.md), [peak-hours](peak-hours.md) and [funding-ahead](funding-ahead.md), each on one seed. We played two of those seeds again with their logs kept, and modelled the third.
A seed fixes Basalt's intervals, and those explain much of each miss. The logs also showed two rules that multiply the signers' work just when they are short of time.

Every run here had 23 processes on three cores of an overloaded machine, and at times got under two. So they show causes, and their waits are no figures for the product. [docs/performance.md](checks/figures-of-4a0445d1.md#hostile-signers-peaks-and-large-recycles) has those.

## What we changed

| What we saw | Cause | Change, and what it gains alone in custody's test |
|---|---|---|
| While a full payout was pending, one backup after another stepped in. Eight devices then had the next block's payout signed at once, in 1.1 to 1.9 s. One alone had taken 0.3 s. | A backup has not met the saboteurs, so it plans with a smaller witness, and fits a few more payments. The logs do not show its plan, but the test reproduces this. A device that has stepped in stays for 15 s. | A backup steps in with a full payout only if that adds over 1/64 to the payments. With one staller and a backlog, **one device coordinates in place of ten.** |
| Three devices had the same sweep signed. | Backups step in while the first sweeper is finding the saboteurs, and a pass lasts until the next block. | A backup looks at the mempool twice a second, and stops if another has made the sweep that it is working on. With ten stallers, six batches take **8 signed sweeps in place of 18.** |

The first costs up to 46 payments of one block, if the leader dies with its payout nearly full. The second lets a hostile device end a backup's pass by making a sweep, as it could already put one off. Neither changes what a signer accepts.

**On real processes we could not show a gain.** Seed 321 of the worst hour lost 0.81 blocks to `signing` before, and 0.84 after. In the second run four devices signed after that full payout, and they still took 1.6 to 1.8 s on the starved cores.

## The worst hour's seed 321

At 60× its blocks 10, 14, 17 and 19 come 0.88, 1.34, 0.13 and 0.07 s after the one before, during the peak or its backlog. The ideal payer fills each with up to 2,940 payments. A block that we miss delays everyone in the backlog.
The run before our changes, which we stopped with 5% unpaid, missed the last three and had a p99 of 5 against 2. The run after them missed all four, with 6 against 4, and kept every promise. The first run's 0.81 is close to the 0.87 that we set out to explain.

A full payout takes 0.1 to 0.5 s on quiet cores, so at that speed even those would hardly make blocks 17 and 19. At real speed the shortest of the four gaps is 4 s.
Only a payout that is signed on the pending baton could use such a block, and [fee-limit](fee-limit.md) says why we have none.

## The hostile hour's seed 313

**Over half of its excess fee is the price of replacing a payout at every seal.** A replacement pays 0.1 sat/vB more on its whole size, and never a lower rate. So a seal with few withdrawals raises the rate for the rest of the block.
This seed's peak has blocks of 35 and 29 minutes. [`long_and_short_blocks.py`](prototypes/long_and_short_blocks.py) plays an honest payer on each seed's intervals, 1,000 times.

| Payer | Seed 311 | 312 | 313 | Late because of that, % |
|---|---|---|---|---|
| Measured earlier, under attack | 1.20 | 1.19 | 1.34 | |
| **Replaces at every seal** | 1.15 | 1.16 | 1.20, and 1.16 to 1.24 in nine draws of ten | 0.00 |
| Waits if the rate would rise by over 0.07 sat/vB | 1.10 | 1.11 | 1.13 | 0.03 to 0.05 |
| Waits if it would rise at all | 1.05 | 1.05 | 1.05 | 0.37 to 0.44 |

We kept the first. At real speed about 0.01% miss a block, so even the milder wait would make four or five times as many late.

**The rest fits a raised rate early in one long block.** In one trace, a hostile payout with a shrunk witness lifted the rate from 5.23 to 5.95. The honest coordinator later went back from the script to two keys, which saved a tenth of a small fee and lifted the rate to 7.19.
All 258 payments of that block then paid it. [`script-for-rate.patch`](prototypes/script-for-rate.patch) stays with the script if that is cheaper once 2,500 vB more are paid at each rate. It applies to 820887a6, and runs with
`DRAW=1 TO_COME=2500 cargo test --test custody measure_uneven -- --ignored --nocapture`. Under every attack, three draws paid 1.12, 1.14 and 1.12, against 1.12, 1.15 and 1.12 without it.
We left it out. That gain is too small for using up the [roomy witnesses](../docs/signing-policy.md#what-devices-also-refuse) that a coordinator needs when a session stalls.

**The 335 vB need no attack to explain them.** Each level of the script tree adds 8 vB, and the election decides how deep the leaf without the ten hostile signers lies. In our run, which had an election of its own, the honest coordinator's own leaf took 333 vB a UTXO.
The hard hour, with those signers only dead, has had 325. Another tree would change every address, so we did not try one.

**The hostile hour ends well.** With `--epoch-blocks 160 --hours 1.2` and both changes, this seed reached its closing checks after 954 s and three elections, and every promise held. It paid 96.2% in the first block, at 1.17 times the market, with 401 vB a UTXO.
On three cores it made three sweeps in 270 s. The hostile processes build their attacks at normal priority, while honest signers sign sweeps at a lower one. We then gave it eight cores, of which it used 6.5, and the sweeps were signed within two minutes.

## The recycle's seed 4223

Six of the eight blocks after its handover come within 4 s at 60×. The same script plays 248 sweeps on those intervals, and on 5,000 random ones. Block space allows 9 blocks, and the run took 13.

| Sweeps a second, and speed | Seed 4223 | Draws within 15% |
|---|---|---|
| 4 at 60×, as on the shared cores | 12 | 64% |
| 12 at 60×, as in the quickest run | 9 | 98% |
| 4 at 20× | 9 | 98% |
| 4 at real speed | 9 | 100% |

## Where each row stands

| Row | First attempt | Second | Third | Why a seed can still miss |
|---|---|---|---|---|
| The hostile hour: 97%, 1.3×, 330 vB | Thrift: from 6% and 1.84× to 100% and 1.11× on the bench | A shared turn: 98.8 to 100%; 1.20, 1.19, 1.34×; 241, 291, 335 vB | Staying with the script gains 0.01×, and waiting 0.07×. We kept neither. | Long blocks cost 1.2× with no attacker, and the honest leaf can take over 330 vB. |
| The hard hours: the ideal's p99 + 1, and its mean + 0.15 | The float and the range of estimates: 0.30, 0.60, 0.25 over | Faster bumps, in a model: 0.06 or 0.02 from the rises | Bidding ahead: 0.13, 0.13, 0.21 over | The ideal fills the reorg's two empty blocks. We are within 0.03 of a payer that cannot. |
| The worst hour: the ideal's p99 + 1 | Thrift: 3/3, 5/3, 4/3 | The float and a shared turn: 5/3, 4/4, 5/5 | The two changes above: 6/4 on the first of those seeds, starved | In a backlog at 60×, a block can come before the next payout is signed. |
| Recycles: within 15% | 384 fee outputs: 35/25, 29/22, 41/29 for 80,000 | Funding ahead: 27/25, 22/22, 31/28, and one 13/9 for 24,000 | Backups give way, which we measured only in the test | At 60×, shared cores sign a block's sweeps more slowly than blocks come. |

The five regions met both their targets.

## Wrong guesses

- We expected a hostile leader behind seed 321. In both runs honest devices were signing when block 14 was lost.
- We expected hostile sweeps by the deepest leaf behind the 335 vB. They may have added to it, but an honest leaf can be nearly as large.
- We suspected that validating thefts in a backlog takes most of the CPU, since each builds a full payout. Our one profile was flat, but that run had paid nothing yet, so it settles nothing.

## What is left

- Starved signers are blamed like saboteurs. After the starved 270 s, the first two sweepers went on by the script, and 16 of 88 full sweeps took 633 to 761 vB a UTXO. Backups made the rest by two keys.
- Backups still step in when signers are merely slow, and all ten honest ones did so for the sweeps of that run. The new rule stops them only once a sweep is made.
- A backup learns who the saboteurs are only by meeting them, since another device's word could be false.
- Both points under [peak-hours](peak-hours.md#what-is-left) stand. At real speed, the gang's 1.9 s would make 0.3% miss a block.
