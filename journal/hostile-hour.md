# The next block, with a hostile minority

## The problem

At 4e7d5a0f, with four devices and six members hostile, 11% of withdrawals made the first block at 20 times real speed. Payouts paid 2.1 times the market, and a swept UTXO took 675 vB.
Basalt's acceptance log showed why. After each block a hostile coordinator had a small payout signed with the whole allowance. A replacement must beat that fee rate over a larger size, which no allowance covers.

The policy cannot close this. It reads only the two chains, and they do not show whether there is a pin to evict or a session that has failed.

## Three designs

We built all three and played them on the custody bench: 60 seals of 21 withdrawals over four Basalt blocks, at 5 sat/vB and 20 times real speed, with the first four coordinators hostile.
Each cell has the share in the first block, and the fee over the market's. A block comes 1.5 s after its last seal, so shorter delays do not show. With no attack, each has 100% and 1.08.

| Attack | The old rules | A rising ceiling | A ban after one offence | **Thrift** |
|---|---|---|---|---|
| The highest fee (`Pad`) | 6%, 1.84 | 85%, 2.14 | 88%, 1.15 | 100%, 1.06 |
| The same, by one device in each block | 6%, 1.84 | 85%, 2.14 | 6%, 1.84 | 100%, 1.04 |
| The highest fee that looks needed (`Outbid`) | 100%, 1.09 | 100%, 1.09 | 100%, 1.09 | 100%, 1.09 |
| The same, with a smaller witness than was paid for (`ShrinkWitness`) | 41%, 1.45 | 100%, 1.96 | 100%, 1.14 | 100%, 1.12 |
| The same, by one device in each block | 41%, 1.45 | 100%, 1.96 | 66%, 1.49 | 100%, 1.50 |
| Every attack at once | 6%, 1.84 | 85%, 2.14 | 88%, 1.19 | 100%, 1.11 |

**A rising ceiling** gives no allowance until two blocks have held no payout, and lets the highest rate rise by 1/64 with each seal. It needs no memory. But the attacker rides the ceiling, which must start
a quarter over the estimate, and a shrunk witness still lifts the real rate above it. It also takes away the 2,500 vB that evict recipients' ordinary spends.

**A ban** signs a device's first wasteful proposal and refuses the next for a day. Four devices that take turns then spoil four blocks a day, and four more after restarts. The table shows just those four.

**Thrift** refuses the first one too. Each device works out what it would have to pay itself. We kept it. Its 1.50 is also the worst four blocks of a day, in which each device spends its three roomy witnesses.

We did not build child payouts on the pending baton. They would reopen the argument for the daily limit in [fee-limit](fee-limit.md), and would still pay the hostile fee. They remain the only answer that we know to a
recipient who raises the pending payout's rate with a small, rich child.

[prototypes/hostile-hour-variants.patch](prototypes/hostile-hour-variants.patch) has the losers, and applies to 7f58ec30. Run `DESIGN=ban cargo test --test custody measure_the_peak -- --ignored --nocapture`.
The other columns are `nothrift,norange,nodoubt` and `nothrift,ceiling`.

## Why it shuts no honest coordinator out

[fee-limit](fee-limit.md) deleted bans because signers cannot agree on them. Here they need not agree. A device accepts the fifth highest rate that devices have asked for, since at least one honest device asked for as much.
An honest coordinator that is refused is followed by others, and the fifth to ask gets through. Hostile devices that join in get no more than that honest rate. We first thought of a timer, but honest coordinators wait on purpose
for up to eight blocks, and a hostile one would have used that time.

Two blocks without progress lift every refusal, for the case that fewer than five devices coordinate. Nothing is refused after a deadline.

## What each other change gains

| Change | Without it | With it |
|---|---|---|
| Coordinators ignore estimates that stand apart, and for 120 blocks the reports of devices that they waited for in vain. We measured the two only together. | `FalseReport` alone: 56% in the first block | 100% |
| Thrift for sweeps, against `ScriptSweep`, with 1,500 UTXOs (`measure_a_recycle`). With saboteurs alone a UTXO takes 260 vB and 1,342 sat. | 619 vB and 7,457 sat | 259 vB and 1,336 sat |
| The same against `BloatSweep`, which pays a fair rate by the script or the deepest leaf | 429 vB and 2,894 sat | 332 vB and 1,919 sat. Against every attack at once, 280 vB. |
| Devices do not wait for a leader that has just failed. They already refused its proposal. One that equivocates is refused in the next seal, and so counts as failed. | A whole timeout for each such leader: 3,280 ms in the test | 2,280 ms |

Two more follow from reading the code, and we did not measure them alone. A coordinator that lost a race used to add a margin to its next fee, and double it each time, so a hostile device could raise fees just by being first.
And with a bare honest quorum, one honest signer that was late brought every saboteur back into the sessions. Now only as many come back as the quorum needs, those with the fewest failures first.

## On real processes

We played 1.5 hours of `hostile-hour` at 20 times real speed, with 3,000 UTXOs and four producer processes, on eight cores that other work overloaded. The run was stopped before its report, so we have only Basalt's acceptance log.
The 12 payouts after the attack began paid 1.18 times the market, and no `Pad` or `ScriptSweep` was accepted. The bench had missed one thing. Before the first of those blocks, roomy witnesses that were sent half empty lifted the rate to 8.4 sat/vB, above the band.
No replacement then came for 12 s. Devices now refuse that room once it could leave the band, so the 1.50 above is from before that rule.

One run of `hard-hours` before these changes had the ideal payer's p99 of 3, and a mean 0.18 over the ideal's. Basalt's own reorg caused 0.16 of that. Its recycle of 25,867 UTXOs took 14 blocks, where block space allowed 9.
A payout made at most 128 fee outputs, whose sweeps fill 3.3 blocks, and the next round began about five blocks after the last. A payout now makes 384. Funding the next round while the last is still being mined would
close the remaining gaps, but it changes which fee output moves which batch, and we did not build it.

## Judged on real processes

[docs/performance.md](checks/figures-of-4a0445d1.md#hostile-signers-peaks-and-large-recycles) has the rows. Our first try ran eight networks of 35 processes at once, and measured only its own overload: 86 to 90% in the first block, and 343 to 694 vB.
A hostile hour needs about three cores on average and far more during its sweeps. The later runs had 23 processes each, so they cannot be compared with that one, and we have no figure for any of these changes alone on real processes.

| What we saw | Cause | Change, and what it gains alone |
|---|---|---|
| For 15 s every payout waited 1 to 2.4 s, although no device stepped in. | The hostile leader puts its accomplices next in line. Each got 350 ms, so together they paid just inside 1.4 s. | Devices after the leader wait 100 ms apart, since one that steps in says so at once. Those whose word has proved false get no time. Four in a row now have 650 ms, or 350. |
| After 30 sweeps by two keys, the rest went by the script, at twice the size. | An honest member was late once and was left out. Aggregate keys are planned for six absent members, and it was the seventh. | A signer with at most eight failures is asked again if no aggregate key does without it. In the test, one sweep of four takes the script. Before, the rest did too. |
| In the simulation, the adversary with its shorter delay got `Pad` accepted. | It asked early, and two blocks came within 700 ms, before anyone had signed. Devices took that for a stall. | They refuse a payout for at least 3 s. That alone did not help: the request came again after 3 s, with a fair payout pending. So they also refuse while one waits for its first block. |

We rejected two other answers to the first. Shuffling the order after the leader gives a slow payout a new first backup with each seal. Letting a device stand in for an hour leaves two coordinators at work after one hiccup.

These were the causes of the misses, as far as we knew them. [funding-ahead](funding-ahead.md) follows up the first three.

- **Large recycles.** In a model of the fee outputs with instant signing and 220 vB an input, 24,000 UTXOs take the ideal 7 blocks and 80,000 take 21 for an ideal of 20, before the last fee outputs go home. So the rules allow the target.
  At 60 times real speed a block's 40 sweeps take seconds to sign, and we suspect that the first blocks of each round go out part empty.
- **Fee outputs are doubled while their sweeps only wait for room.** With 80,000 UTXOs each gets 70% of what the script needs, so after three blocks a payout sends 79 of twice the size. That uses up the day's limit.
- **A short budget is spread too thinly.** In a rising market each batch got enough for the key path, which paid for 15 UTXOs by two keys. Sweeps must take half a batch for three blocks, so none was signed in those.
  Funding fewer batches in full would be better. It changes what every signer builds, and we did not try it.
- **In the worst hour, payouts stopped short** while sweeps were slow to bring funds to the new address. [peak-hours](peak-hours.md) has the cause, and the later attempts at that row and at the hard hours.

## Wrong guesses

- An independent attack showed that backing a rate is not enough. The rate that evicts a child from a small payout burns far more on a large one, so the fee beyond the market's must be backed too.
- We expected the fee to be the only lever. Reports that say "I am signing 2,048 inputs" cost nearly as much time, and the old adversary never sent any.
- The first version granted a rate that five devices had asked for to every sweep of the address. An attacker can make honest devices need a high rate for one sweep, by underpaying with a large witness. It is now granted for that fee output alone.
- It also let the fee of a payout by the script justify a replacement by the key path, at three times the rate.
- A floor at the devices' lowest estimate refused an honest coordinator whose own estimate was a fifth lower. A coordinator now moves its estimate into the others' range.
- Doubting every device that we had stepped in for left two coordinators at work for an hour after one hiccup. Only a device's own false word now starts the doubt.

## What is left

- Four devices in a row that say they are signing got 6 s, and [now share one turn](peak-hours.md#four-hostile-coordinators-in-a-row).
- A device can pad the witness of a fair payout and pin it, which costs five blocks. That works once a day for each device.
- At a light load, a hostile device can alternate between the script and the key path, and gain a fifteenth each time up to the top of the band.
- A hostile device can ask for the deepest leaf with aggregate keys. Signers cannot tell that from a coordinator that avoids saboteurs.
- A payout may always take the script, since it cannot wait for a stalled session. For a handover or a whale, a hostile device can so take part of one block's room.
- While recipients spend from the pending payout, devices allow for children that they have not seen. A hostile device can use that to climb to the top of the band.
