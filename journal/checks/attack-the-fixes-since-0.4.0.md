# Three independent reviews of the fixes since release 0.4.0

Three testers had half an hour each to read the fixes and break them on real processes. **The machine's load was 60 to 180 for most of that time, so they read far more than they ran, and repeated no find.** Most of these fixes still need a real attack.

## What ran and held

- One soak beside nodes of 0.4.0, with reorgs, kills and markets up to 1,200 sat/vB, paid 266 withdrawals once and in order and saved 115 deposits. It did not reach the amendment to version 4.
- Lists that 0.4.0 had half paid, or that were killed eight times across both releases, paid 1,548 recipients once.
- The example exchange's books were right after three deep reorgs and seven wipes, though only one credit was undone.
- Seven rounds of overlapping power cuts each recovered in 4 to 9 s. No signer of 0.4.0 took part.

## Finds

| Find | Evidence | Now |
|---|---|---|
| Each late deposit made a whole batch urgent past the cap: 14 of 0.05 BTC burnt 1.15 BTC. | One run and a control | [Fixed under version 4](../bugs/sweeps-follow-a-spike.md) |
| `PO-12A` was paid after `PO-12a`, once that had left the outbox. | Three pairs and a control | [Narrowed](../bugs/twin-references.md) |
| A copy of a spender's key from before its first signature cancelled in the wrong account. | One run | [Narrowed](../bugs/spender-without-its-account.md) |
| `last_copy` counted a peer that prunes. | One run and a control | [Fixed](../bugs/wipes-in-turn-destroy-the-old-blocks.md) |
| An endless list of committees exhausted the audit's memory. | One run | [Fixed](../bugs/lying-node-fails-an-honest-vault.md) |
| The payout of a halted vault evicted the undone payouts. The fix had caused this. | Reading, and then a test | [Fixed](../bugs/undone-posting-strands-deposits.md) |
| A stranger's reclaims made a poll take thousands of calls. The fix had caused this. | Reading | [Fixed](../chained-forwards.md) |
| With a dead device or restored disks, no status named a command that worked. The fix had caused this. | Reading | Fixed |
| Fees that come after a withdrawal cannot fund its sweep. | Reading, and then a test | [Fixed under version 4](../bugs/sealed-fees-cannot-be-spent.md) |
| Parking a block under version 1 can split a network in mid-upgrade. The fix has caused this. | Reading | [Open](../bugs/first-rules-lose-a-withdrawal.md); the runbook gives a safe order |
| The API's guide still had clients credit from the event stream, and the wallet's promised to pay a list that it refuses. | Reading, and one run | Both pages are rewritten |

## Tests that became weaker

- Whole lists may be refused in under 1% of seeds, and three reruns of `--new` accept success or a refusal. All still forbid a second payment.
- The test of an order to discard the record waits for a condition, and has lost its bound of 5 s.
- The attack that wastes on sweeps never uses the new urgent bid, and several golden tests stay on genesis 6.
- The devices' honest halves began to end the stall of the attack on elections with a recovery seal, so that attack no longer sealed its fork. Its test failed, and the hostile devices now keep their floors to themselves. This one is mended.
- The model's list of promises has a catch-all arm, so one that is added later would pass unchecked.

## A fourth review, of the last fixes

It was by reading alone, and found no loss and no disagreement with 0.4.0 about a block or a transaction.

- Two fixes together could have [kept a vault halted](../bugs/undone-posting-strands-deposits.md). That is mended.
- A spender can have 2,000 requests waiting for the price of 1,000, if half of them are held. That is not mended.
- Two tests had lost assertions, about a cancelled list and about an amendment that waits. Both have them back.
- The story of a power cut now forbids only `--without-members` in the alarm, since the status names the plain override. The signer's test of a recovery no longer stages peers that answer without a record. The lab's test of an upgrade starts from genesis 6, and no longer from 5.
- Six sentences of the README and the changelog claimed too much, and are rewritten.

The first run of all tests on the joined fixes had 13 failures, and one seed showed [a real omission](../bugs/wiped-node-lacks-a-repeated-credit.md). Later runs found that the client's new back-off made a fuzz target wait for a quarter of an hour, and [a fault in the simulated Basalt](../bugs/second-line-ends-basalt.md). One story of a deposit that is mined again failed under a new draw, because its set had stopped forwarding by the time that a node had joined. Its epochs are now twice as long, and it asserts that the set still forwards.

## Leads that nobody has followed

Payouts:

- A coordinator of 0.4.0 whose sweep new devices refuse may fall back to a dearer spend path. By reading it does, while one to four devices are new and the market is over `fee_cap`, and the fee output bounds the cost. We have not run it.

Two more proved true, and are fixed: [the allowance in a halt](../bugs/halted-payout-takes-the-allowance.md) and [two refused deposits](../bugs/two-refused-deposits.md).

The wallet and the API:

- Since followed: columns such as `Amount Ft` [were paid as BTC](../bugs/list-pays-mbtc-as-btc.md#headings-that-no-list-had), which is fixed. A quiet stream [cannot end with `pruned`](../bugs/resumed-stream-misses-a-deposit.md#a-lead-that-was-no-bug).
- Since followed, by reading: at a node that prunes, [`--new` refuses](../bugs/redeposit-hides-what-it-leaves.md#two-leads-beside-it) a payment like one whose block is gone. And `cancel-list` refuses a whole file for one unknown row whose reference may have moved. Both stay. Cancelling the moved cell would call a row cancelled that is then paid.

Signers and nodes:

- Since followed: `basalt.signed_blocks` [checked no stored block](../bugs/stored-blocks-escape-the-signature.md), which is fixed. The check of a burial in stale blocks demands signatures below that height too. By reading, that can only make a node wait, and it stays.
- Since followed: two late seatings [failed the audit](../bugs/late-seatings-fail-the-audit.md), and [a forced override](../bugs/forced-as-a-device-returns.md) at the moment when a missing device returned offered nothing. Those are fixed. A device that holds a hidden seating and a seal after it [is still stuck](../twin-seatings.md#what-is-left).
- Since followed: a pause that 0.4.0 had ended by its date [can return at an upgrade](../bugs/pause-ends-at-a-restart.md#cost).
- A device that prunes never leaves a longer signed branch, where 0.4.0 did.
- A signer that has pruned since its start fetches nothing for its stranded node until it restarts.
