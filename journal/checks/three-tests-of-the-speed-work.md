# Three independent tests of the speed work

Three testers had about an hour each on the unchanged programs of 84049d88, with the promises and the known bugs. None lost a saved withdrawal, or had Basalt pay one twice or out of order. They found ten bugs, and each repeated beside a control that passed. The machine's load was mostly 35 to 60, and at times 90.

| Part | What ran | Finds |
|---|---|---|
| The core | Eight recorded runs under faults, with 655,552 calls and events and 21,079 payments. One had 15 devices and 22 pools. Three splits with up to 127,164 requests, and six hostile markets over 750 Basalt blocks. | [Floors on dead devices' offers](../bugs/floors-on-dead-offers.md), [a recipient that burns the reserve](../bugs/recipient-burns-the-reserve.md) and [a reorg that adds to a jump's cost](../bugs/reorg-adds-to-a-jump.md) |
| Clients | About 35,000 deposits through 56 deep reorgs, and four bursts of up to 20,000. Up to 3,000 streams with 8.2 million events. 4,620 racing or killed commands of the wallet, 126 forms of lists, and about 2,400 altered answers and proofs. | [Twins by three more roads](../bugs/twin-references.md#three-more-roads-and-the-plain-number), [a resumed stream's gap](../bugs/resumed-stream-misses-a-deposit.md) and [an undone deposit left in silence](../bugs/undone-deposit-is-left-in-silence.md) |
| Operators' tools | Upgrades of networks that 0.1.0, 0.3.0 and 0.4.0 founded, 104 random steps by operators, 56 pauses, 81 audits through a liar, 13 spells of false servers, and a join of 312 MB under faults. | [False books after an old build's join](../bugs/old-build-joins-by-new-rules.md), [a hidden last copy](../bugs/stuck-peer-hides-the-last-copy.md) and [two joins over slow links](../bugs/lossy-link-never-gets-old-blocks.md) |

Only one find came from the speed work itself, which is the mined count's. Most of the others were gaps in earlier fixes.

## What these runs do not show

- A ninth recorded run of the core stuck on its first find, and could not be checked. Its checker passed over three new alarms and the feed's `undone` entries.
- A run of 63,074 deposits reached its time limit with 57,895 credited.
- Two upgrades from 0.4.0 did not check the order of payments, through a fault of the tester's own.
- Only the core's tester had more than five devices. Nobody tried overrides, or a stretch of over 700 blocks without seals under load.

## The attacks on the fixes

Three more testers had about half an hour each with the fixes of these finds and of [the older faults](outcomes-of-the-known-faults.md), at 8bb91116. They made nine finds, most of which the fixes had caused. None lost a user's money, apart from a rare spelling of a reference.

| Find | Now |
|---|---|
| New rules were approved while a signed handover to a set of laggards waited in the mempool. Payments then stopped. | [Fixed](../bugs/stop-blocks-new-rules.md) |
| After a cut of the daily limit, a withdrawal waited 74 blocks. | [Fixed](../bugs/amendment-refills-the-limit.md) |
| One free pin raised every bid by a fifth for a day, and withdrawals then missed blocks. | [Fixed](../bugs/recipient-burns-the-reserve.md) |
| The lot that went round a refused coin cost a block after an ordinary outage. It also missed two cases, and its test had been eased from 12 blocks to 40. | These two finds [undid that fix](../refusals.md). |
| A half-paid list was refused, and so was any heading with a digit. | Both fixed |
| The audit refused its own temporary folder. | Fixed |
| A lying node's pages of a proof took 1 GB, and a spelling such as `0072.0` is still paid twice without the index. | The first is narrowed, and the second is a known issue. |

Nothing broke in 12,591 payments from nearly empty reserves, in 2,900 reads under hourly hot keys, or on forks of 600 blocks in an emergency. Nearly all these networks had five devices. The fixes for a halted vault's fee, a forced override, a thief's displaced request, thin elections, late seatings, strangers' shared rate and the joins were only read. The scripts of the four finds about operators' tools were rerun by the fixes' author, and are right. One had to stop waiting for the old build's join, which the fix refuses.

A seventh tester had a quarter of an hour with those repairs and the fix of the floors. After 37 power cuts at all devices, all 17 rounds healed unaided in 10 to 21 s, also with 15 devices and beside 0.4.0, though under almost no load. It made three finds:

- The repair of half-paid lists let `submit` pay a rewritten date twice, and that of headings let `BTC x .001` pass for BTC. Both are mended, and nobody has attacked those mends.
- Halving the lead after a pin let a recipient burn the reserve again at rises of 12%. That is a known issue. The fix's own test went from a rise of 10% to 8%.

The scripts that had shown release 0.4.0's bugs ran once on 84049d88, without their controls, and 84 of 89 were right. Two need only corrected documents. One is the waiver, and one is the amendment that waiting fee settings block before version 4. The fifth could not stage its join on two crowded cores, and was right in a second run.

## Leads that nobody has followed

[The reviews of the earlier fixes](attack-the-fixes-since-0.4.0.md#leads-that-nobody-has-followed) left some too. These were seen once:

- After a split whose losing miner stayed down, 7,939 undone requests waited 37 s before any miner had them. The offers' back-off is suspected.
- Ten retired connectors stayed at two old addresses for seven epochs, while later sets' were swept.
- A node joined by a snapshot at Basalt height 5, with a server that had pruned below 3, and then stuck on a pruned block. A handover's rescan may begin below the snapshot.
- An idle signer made 4.6 calls a second to Basalt at 100 times real speed, where the guide says about three.

From reading:

- A block that was spared from parking because it was endorsed is not looked at again when that ends.
- If over 80,000 requests are undone, those of the last 11 blocks are neither kept nor queued again.
- `order-009` and `order-9` are not twins, and nor are `1,235` and `1235`.
- Streams with deposits may be evicted again and again in a burst of 100,000.
- `receipt --reference` without `--genesis` takes the node's genesis. The check of that receipt with the true one would fail.
- A list that another key runs again ignores the first key's lower fee limit.
- An evicted stale forward's deposits need new signatures. If their set is gone by then they are never credited, where the old forward could still have been mined.
- A held payment is still lost if two stolen keys push it aside in turn.
- While a node seeks a payout's block, a peer that sends ever higher rival batches is not backed off.
- The status says that the pending payout is full whenever its replacement would be over the ceiling.
- `redeposit --undone` does not go by the feed. A client that books from a node of 0.4.0 gets no `undone` entry, and would credit twice if it followed the error's advice.
- A list that has both a saved reference and its rewritten copy escapes the comparison by terms.
- A first floor now needs one more round trip of fresh answers, which may fail at round trips near 1.5 s.
- A snapshot that appears between two pages of a proof fails that proof once.
