# Sorting the custody risks

## The problem

The custody tests had 40 expected failures, behind about half of the README's open bugs. They mixed defects with things that no design avoids, such as that stolen keys can sign.
Such a test also guards very little. It stops at its first false assertion, so it went on "passing" whether the reserve paid a fee or the users did.

We asked of each case whether a fix exists, and read what had been built for it before.

| Kind | Tests | What we did |
|---|---|---|
| It has a small fix. | 1 | We fixed it. |
| No design avoids it, or the bound is deliberate. | 30 | A passing test pins the bound, and what holds beyond it. |
| It ends with an upgrade or an amendment. | 8 | A passing test bounds the harm, and another shows that later rules are free of it. |
| It has a fix that is not built. | 1, and 1 new | It keeps its expected failure. |

We could have inverted each assertion. That would have recorded only that the harm happens. So each new test also goes on to the way out, or measures the harm:

- With 49% of the weight away payments go on. With 51 or 64% nothing is signed before the deadline, and the withdrawal is paid after it.
- With four devices away for a term the boundary has its recycle. With five it has none, and every coin then reaches the next set.
- Each stop of the queue names its cause, pays nobody out of order, and ends with a top-up.
- A jump of the market costs the reserve no more than those inputs or outputs at the top of the band, and the payouts' own bytes.
- An undone deposit costs the reserve exactly its credit, and its account's next deposits repay exactly that.

We did not break the product to see each of these tests fail.

## The fix: free watches

A node offered its addresses strictly in order, 32 to a block. One flood of 500,000 therefore held up every later client for over five days. We had [built the cure](bugs/strangers-crowd-others-out.md) and left it out for lack of a run of the simulation.

When more than a block's worth wait, the oldest and the newest now take turns. A client that comes after a flood of 1,000 is in the first offer, where it was in the 32nd.
The price is that one in the middle of a flood that goes on waits up to twice as long, 32 blocks behind 500 addresses in place of 16. A watch that was sealed from the back may also count as unsealed until the front reaches it.

The store can scan only forwards, so each row from the back takes a seek. At most 512 are read. If seals stop, recorded rows fill that window, and the order is the old one again.

The test of a flood that is over fails without the change. With it, the simulation's nine stories about the deposit log and watches gave their expected results, as did six tests of sponsors and addresses on real processes. We played no random seeds, and did not time the seeks on a disk.

## What stays a bug

- **A coin that Basalt refuses holds the queue.** It was [only in the journal](refusals.md#a-payouts-input-looked-at-again), with two cures. We know of no such coin, so the new test has the bench refuse one.
- **A restart forgets an accepted loss.** We first took this for deliberate, since storing it [was worse](bugs/backup-revives-an-acceptance.md). But the anchor could hold it safely through a restart, so a fix exists.

## The moves that we doubted

| Case | The doubt | Why we moved it |
|---|---|---|
| A deposit that is mined ahead of its handover shows the handover's height. | [Its credit could state the payment's own.](bugs/early-deposit-names-the-handover.md) Version 3 shows the same number as before. | Version 3 defines the field as the block that brought the deposit to the vault. Its confirmations count from the handover, which the test now shows. Under the older rules the field still misses its documented meaning. |
| A payment to the vault without a memo goes to the reserve. | An amendment could refund it. | It looks just like a top-up, and the chains do not say whom to refund. No node gives that address out for deposits. |
| An empty reserve stops the queue. | A request could move an account's balance to the reserve. | That is a faster top-up. Somebody must still give. |
| A handover at its highest fee is not replaced. | The fee's bound could be higher. | Enough withdrawals reach any bound, and it takes a Basalt that ignores the market for an epoch. |

## Wrong guesses

- We expected a withdrawal to be paid within two blocks while the reserve is at its floor. Its coins had to be swept first, so it takes three.
- We restored one of two large members and expected an emergency payout. That made a full quorum, which waits for a seal that the bench makes only by hand. The test now restores the smallest member.
- A deposit behind a crowd of 16,800 dearer ones did arrive once the forwards had room, but that test took about three minutes. It now uses 4,200, which is still more than a node's pool holds.
