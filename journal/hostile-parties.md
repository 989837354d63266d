# Hostile parties: attacks that can succeed, and what they found

The fee rules that this entry attacks have been deleted: [fee-limit](fee-limit.md) replaced them.

## The problem

A test in which a thief fails proves little, since a thief that is broken fails too. And "it signs anything" is not an attack on
this design: a proposal cannot name a payment, so a compromised process has to bring its own transactions and its own way of
getting them signed.

## How a compromised process is built

The first version was three `if hostile` branches in the replica, which lied about its tip and attested too early. We replaced it
with a wrapper. The honest replica runs on unchanged inside; the attacker reads its events, censors its actions and adds its own.
The rules have no switch that a bug could flip, and the attacker always has true books to work from.

Hostile processes greet their peers, and sign any hash for one another. Each theft is a real transaction, sent to the honest signers
as a proposal under its nearest honest terms and to the accomplices as bare sighashes. Whatever reaches both thresholds is broadcast.
So the same code that gets nothing with 15 devices and exactly half the weight robs the vault with 11 devices and more than half.
That control failed at first: a look-alike baton took the coin that the raid wanted, and no loot was mined. The raid now goes first.

A hostile signer withholds a third of its shares, damages a third and sends a third. One that never delivered would soon not be
counted on, and would cost nothing.

## What we found

No way to steal or to pay twice. Seven ways to waste, stall or harm, each shown by a test that failed before its fix, except the
flood, which we found by reading and tested afterwards.

| Who | What | Fix |
|---|---|---|
| A coordinator | It priced each payout for 19 members and sent it with 2. The real rate was then a third higher, the next replacement had to beat that, and signers saw a good reason in their own mempool. 16 payments cost 406,503 sats, against 7,374. | Above the band, a replacement may add no more than building on the pending payout would: 93,495 sats. |
| A recipient | The pin budget was per payout. Pinning each link of a chain cost the vault 1,612,768 sats in one block, under a budget of 1,000,000. | One budget for all that is pending. |
| Four members | Each signed until the fee counted on it, and then stopped. After three prices the round timed out. | A fourth price has room for any quorum. |
| A coordinator | Every proposal made every signer build a transaction, thousands of times a second if asked. | 100 a second for each coordinator. |
| The committee | Devices sealed any block with enough attestations, so it could have had a short private fork sealed, and elected itself for ever. | Devices start a vote only on a block at depth 12 of their own best chain. |
| Four devices | A leader orders its successors. They could fall silent in turn and hand the lead back to each other, so that every seal waited out their timeouts. | A device refuses the last four leaders that failed. |
| A producer | A child of genesis could claim height 0. No seal pruned it, and every node's store was corrupt at its next start. | Heights are checked against the parent's. |

An eighth was found by running the attacks, not by reading. One peer that claimed to be ahead kept a network that was starting from
ever becoming ready: its claim made each node "behind", and nodes that are behind vouch for nobody. A claim that has failed a download
no longer counts.

### A wrong guess

The devices' depth rule first allowed their tip to trail by six blocks, to keep it off the path of a healthy seal. On real processes
a hostile committee then got 11 of 100 payments made before depth 12. They were final, but that is not what the promise says. The
rule is now exact. What it costs is that a device which lacks the newest block cannot vote until it has it. We did not measure that
cost by itself.

## What is left, and why

A coordinator may still start a new payout at every seal. We considered refusing that whenever a replacement would be cheaper. But a
signer cannot tell a padded price from an honest one that has lost a member, and with padding a coordinator soon makes replacing
the dearer choice. It would save no more than the gap between the two attacks below, a fifth at most, so we left it out.

A payout under the market with a rich child on it holds the queue (`docs/security.md`). Raising the signers' lowest rate does not
help, because the coordinator can also lower the real rate by filling the witness with every signature. Pricing every payout for the
fullest witness would stop that, at about 45% more in fees on paper, and would do nothing about a market that rises. A test records
the limit.

## Measurements

**Cost, one attack at a time.** 16 seals within one Basalt block at 5 sat/vB, 20 members, in sats (`cargo test -p cosign wastes --
--nocapture`):

| Withdrawals a seal | Honest | Padding | A new payout each seal | Underpaying |
|---|---|---|---|---|
| 1 | 7,374 | 93,495 | 119,840 | 48,453 |
| 20 | 75,919 | 198,927 | 214,608 | 109,710 |

**Wait, in simulated time.** Depth 12 to Basalt's mempool, links of up to 40 ms, eight seeds. The first four devices and 40% of the
weight are hostile (`cargo test --release -p sim measure_the_wait -- --ignored --nocapture`):

| | Payments | p50 | p99 | Longest |
|---|---|---|---|---|
| Honest | 2,860 | 170 ms | 320 ms | 400 ms |
| Attacked | 2,789 | 750 ms | 1,810 ms | 1,830 ms |

**Both, on real processes.** 15 devices and 16 producer processes, 2,919 withdrawals at up to 2,500 an hour through the recycle of 2,000
coins. The first four devices and four pools with 36% of the hashrate are hostile. One run each, side by side, at speed 25, with the
stores in memory, on a 32-core machine whose load average was between 110 and 260.

| | Signing wait, p50 | p99 | In the first block | Wait, p99 | vB a withdrawal | Payout fees over the market | Blocks to the last sweep |
|---|---|---|---|---|---|---|---|
| Honest | 114 ms | 322 ms | 100% | 1 block | 36.1 | 1.17 | 3 |
| Attacked | 604 ms | 2,590 ms | 92% | 2 blocks | 39.9 | 1.99 | 3 |

A Basalt block at that speed is 24 s, which is why 8% missed their first one. At real speed the same delay would catch about one
in 300. The attackers mix their tricks, so this is less than the worst cost above.

An earlier pair at speed 60, on disk and at a load average of 300, says nothing about the wait: the honest run's p99 was 23 s. In it
the attacked recycle took 21 blocks against 4. We did not find out how much of that was the attack. A hostile coordinator can spoil an
honest sweep by sweeping one of its coins first, and sweeps have no last price that fits any quorum, so on a starved machine we would
expect them to suffer more than payouts.

We later found two ways in which it could have been the attack ([stuck.md](stuck.md)), and taught the attacker to pad sweeps. This pair, at 1cb543b,
has the two devices that go first for payouts and the two that go first for sweeps hostile, with 36% of the hashrate. It is 6,259 withdrawals and 4,500
coins at speed 50, side by side on a busy machine, once.

| | Signing wait, p50 | p99 | In the first block | Wait, p99 | vB a withdrawal | Payout fees over the market | All fees, sats | Blocks to the last sweep |
|---|---|---|---|---|---|---|---|---|
| Honest | 20 ms | 69 ms | 99.6% | 1 block | 36.4 | 1.09 | 12,602,480 | 4 |
| Attacked | 652 ms | 1,542 ms | 96.5% | 2 blocks | 38.0 | 1.45 | 13,481,191 | 4 |
