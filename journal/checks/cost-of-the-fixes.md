# What the fixes cost

Each bug's file states its own cost. This page adds them up. Nothing was tuned.

## Availability

- After a power cut that leaves fewer than five devices running, the rest wait for all 15, for five operators or for the deadline ([bug 3](../bugs/03-old-disks.md)). Eleven used to go on by themselves.
- An answer needs the fresh word of eight devices, and a Basalt server that is as far as theirs ([bug 27](../bugs/27-just-cut-off.md), [bug 1](../bugs/01-stale-basalt-server.md)).
- An operator approves a new device again after a restart ([bug 13](../bugs/13-retracted-approval.md)).
- The wallet makes one payment for each account in 12 blocks, unless it is given the nonces ([bug 5](../bugs/05-wallet-pays-twice.md)).
- In an emergency, too, an answer needs eight devices, where five used to do ([a final answer at one node only](../bugs/final-at-one-node-only.md)).
- Near a boundary, or long after its last seal, a node takes a withdrawal to a Taproot address only while roll calls succeed ([a missed address](../bugs/withdrawal-to-a-missed-address.md)).
- A device that starts votes nil for up to three rounds, and a first start needs the marks that `larkspur keygen` leaves, or the operators' word ([bug 2](../bugs/02-empty-disks.md)).
- A node that starts denies no deposit until its peers have passed on their payments, and no node does while it lacks some that the devices have named ([bug 29](../bugs/29-wiped-node-denies-deposit.md)).
- After an outage of all producers, blocks come twice as fast until the chain's time has caught up ([bug 47](../bugs/47-clocks-jump-ahead.md)).
- Payments resume five Basalt blocks later after a shortfall ([bug 45](../bugs/45-unburied-top-up.md)).
- After a deadline, a device that has been wiped, or has restarted while another is out of reach, votes nil for about 70 minutes ([an old disk's pledges](../bugs/old-disk-forgets-a-pledge.md)). If a wiped one is among the last eight, [nodes answer nothing](../bugs/wiped-device-takes-back-a-settlement.md) for as long.
- That wait now also needs a block to record the device's [stamp](../bugs/clock-behind-ends-a-doubt.md#cost), which is a free request that it makes after each start.
- Questions about deposits get `not_ready` while a node works through a backlog of payments, for about 2 s for each 1,000 outputs of dust ([bug 29](../bugs/29-wiped-node-denies-deposit.md)).
- A node reports a payment at a deposit address 11 to 18 s after it has learned of it, and a client needs a timeout of 30 s for such calls ([bug 29](../bugs/29-wiped-node-denies-deposit.md#a-report-waits-for-the-devices)).
- After every start, a node fails `/readyz` for about 2 s for each 1,000 [deposit addresses](../bugs/ready-before-its-addresses.md) or [payments](../bugs/ready-before-its-payments.md) that its peers hold.
- In an emergency, anyone can delay a node that has just caught up by 15 s, and a hostile device can silence the nodes for about 70 minutes after each start ([an undone settlement](../bugs/answers-outrun-a-settlement.md#cost)).
- A node that starts while roll calls fail takes no withdrawal to a Taproot address ([an old clock](../bugs/old-clock-takes-a-withdrawal-to-the-vault.md)).
- A memo or a top-up gets a new address only once the handover to it is buried ([bug 46](../bugs/46-twin-seals.md)).
- A handover is 33 bytes longer for each election that seated nobody, and every node derives those winners' address ([bug 46](../bugs/46-twin-seals.md#handovers-that-name-every-elected-set)).
- A start reads the whole store, so it takes longer as history grows ([a copy of a running node's store](../bugs/live-copy-passes-for-sound.md)).
- A new deposit address is said to be good for five days, and [for less while the chain's time lags](../bugs/address-good-while-the-chain-lags.md).
- A wiped node also fails `/readyz` until it has [the transactions of undone deposits](../bugs/ready-before-its-undone-deposits.md), and a wiped device [while its disk counts as lost](../bugs/ready-while-its-disk-counts-as-lost.md).
- `wallet reclaim --scan` fails at a node that is behind Basalt, even if it has found and sent everything ([a lagging server](../bugs/scan-at-a-lagging-server.md)).

## Formats

The store and the peer protocol are at version 4, and the chain and the wallet's outbox at version 3, so this build needs a new network. The changelog has the details.

## Speed

We played `larkspur bench hard-hour --epoch-blocks 300 --seed 111` on 32 quiet cores, alternately at c5b4744 and at 5196542. The second has all the first fixes, and not the repairs that followed the independent attacks on them.
Every promise held in all six runs.

| | c5b4744 | 5196542 |
|---|---|---|
| p99 wait, Basalt blocks | 1, 1, 2 | 1, 2, 1 |
| Mean signing wait, ms | 39, 40, 42 | 38, 40, 41 |
| p99 signing wait, ms | 108, 119, 121 | 81, 154, 90 |
| Recycle, Basalt blocks | 5, 5, 5 | 5, 5, 5 |
| vB for a swept UTXO | 245, 245, 245 | 249, 248, 248 |
| The devices' CPU, s | 365, 352, 344 | 453, 466, 449 |
| CPU of the whole run, s | 1,432, 1,394, 1,363 | 1,600, 1,636, 1,585 |

Withdrawals wait as long as before. The median run takes 15% more CPU, and 29% more at the devices, which now sign a word for each roll call. We did not measure how much of that the roll calls explain.

We played the same again with e42aa271, which has the later fixes but for three small repairs. Every promise held in these six runs too.

| | c5b4744 | e42aa271 |
|---|---|---|
| p99 wait, Basalt blocks | 2, 2, 1 | 1, 2, 2 |
| Mean signing wait, ms | 42, 40, 40 | 45, 43, 42 |
| p99 signing wait, ms | 173, 101, 68 | 119, 129, 111 |
| Longest signing wait, ms | 208, 110, 434 | 149, 241, 555 |
| Recycle, Basalt blocks | 5, 5, 4 | 5, 5, 4 |
| vB for a swept UTXO | 245, 245, 245 | 248, 247, 243 |
| The devices' CPU, s | 348, 362, 344 | 486, 483, 466 |
| CPU of the whole run, s | 1,380, 1,445, 1,364 | 1,755, 1,748, 1,651 |

The median run now takes **27% more CPU, and 39% more at the devices.** It also lasts 270 s instead of 253 s, which may explain some of that. We did not look into why.

We played it a last time with 765a2c68, which has every fix to the nodes. Every promise held in all six runs. We did not keep the devices' share of the CPU this time, and the last row is the machine's own measure.

| | c5b4744 | 765a2c68 |
|---|---|---|
| p99 wait, Basalt blocks | 2, 1, 1 | 2, 1, 1 |
| Mean signing wait, ms | 36, 35, 35 | 37, 43, 43 |
| p99 signing wait, ms | 111, 95, 73 | 88, 98, 109 |
| Longest signing wait, ms | 114, 167, 274 | 133, 312, 172 |
| Longest wait to be recorded, Larkspur blocks | 4, 5, 3 | 8, 9, 7 |
| Recycle, Basalt blocks | 5, 5, 5 | 4, 4, 5 |
| vB for a swept UTXO | 245, 245, 245 | 245, 246, 245 |
| CPU of the whole run, s | 1,342, 1,332, 1,340 | 1,557, 1,643, 1,594 |

The median run takes **19% more CPU, and its mean signing wait is 8 ms longer.** The slowest request takes about twice as long to be recorded, although the p99 stays at two blocks. We did not look into why.
