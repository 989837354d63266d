# An announcement was lost with its node's disk

## How it showed

An independent tester found it on real processes, in 6 of 20 tries. A node answered the announcement of a payment in the mempool, was killed at once, and came back empty. The payment was mined and never forwarded. That breaks promise 40.

## Cause

Until a payment is mined, a node keeps only its address. A call for a deposit address waits until a peer has stored that, but an announcement left it to the next periodic batch.

## Fix

The announcement of an unconfirmed payment waits for a peer's copy too. It then looks at the payment again, since a peer that had already read its block has missed it. If the peers have no room, the answer is `busy`.

## Cost

Such an announcement takes one more round trip, a peer's sync and a second lookup. While the peers' lists are full, a payment can be announced only once it is mined.

## Tests

`the_announcement_of_an_unconfirmed_payment_outlasts_its_node`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. The tester's case now holds.

## Checked independently

On real processes, a node took announcements of up to 16 addresses in one unconfirmed transaction, and one while a device was down. In eight tries, a block raced the announcement and the node was then wiped.
Each time the call waited as for a mined payment, and the payment was credited. No run had peers without room. The check also found that [an announcement could use up its own quota](announcement-uses-up-its-quota.md).
