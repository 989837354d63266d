# An attack on spenders

An independent test of [spenders](../spenders.md), by reading, by staged chains and on ten real processes. Nothing let a thief take more than its limit. Four things broke, and each has a test that failed before its fix.

## What broke

**A rerun under another key paid twice.** `withdraw --new` makes a reference up and keeps it in the outbox, which belongs to one key file. Run as a spender and again with the account's key, it paid 9,000 sat twice. The refusal of a revoked key advised just that rerun.
An outbox for the account would have needed a place that all its keys share, and the offline key has none. So a spender cannot use `--new`, and only one key of an account makes references up.

**Bought revocations kept a real one out.** The design expected it to wait ten blocks behind a full room. In fact all revocations ranked alike, so it was refused as `busy` for as long as the buyer refilled the room. That cost 0.0055 BTC a block, which a thief could pay from its loot.
Turns by account would only have doubled the price, since accounts are as cheap as appointments. A revocation now ranks, for eviction and in a block, by the money that it guards: the lesser of its spender's limit and its share of the balance.
Keeping one out of a block takes 500 times what its victim can lose, held in accounts, besides the fees. An emptied account ranks last, until a deposit gives it something to lose.

**A thief's cancellations outlasted its revocation.** A waiting cancellation pushes the payment out of the mempool. When the revocation came first, both were gone, and the thief had paid nothing. A list that was sent without `--wait` then stayed unpaid until its rerun. The payment now comes back.

**A thief's signature hid another key's.** The thief signs an honest payment first, so the honest signature is only kept in reserve. It then uses up its limit at another node. Its own signature was held, and the other was not looked at until the revocation. Each new tip now prefers a signature that can be recorded.

## What held

- Both recipes of the guide, on five devices, three producers and two followers. Every node was killed between the theft and the revocation, and again while only one node's memory had the revocation. The limit survived, `submit --wait` sent the revocation again, and the new key's run reported one row as cancelled and one as taken. The other 38 were paid once, and the audit passed.
- A wiped device and a new follower replayed that history, and gave the same answers. In another run the follower joined by snapshot and kept no old block. It had the same limits and revocations, and took a new revocation.
  It signed nothing for the old list, and called none of its rows unpaid.
- Under version 2, with nodes of both releases, a new node refused an appointment, a revocation and a spender's payment, and so did an old one. No log showed a ban.
- By reading: a receipt rests on its block and not on the signature, no authority error counts as a forgery, and only the API's limit on a body depends on the size of a block.

## What is left

- A payment that waits for a lower fee gives way to a thief's other payment under its reference, and does not come back with the revocation. The guide's rerun pays it. This was [fixed later](../bugs/held-payment-stays-lost.md).
- An account can flood the mempool through a spender of its own and then revoke it, so that thousands of relayed requests cost one appointment. This was not measured.
- A spender that is run without `--account` pays from its own balance, where no reference is used. That is bounded by what it holds for watches.
- A node without old blocks answers `pruned` when an old revocation is submitted again, although it knows that the key is revoked. `wallet spenders` reads that state.
- Under version 2, the refusal of an appointment advises correcting it, although it only has to wait for the amendment.
- Not run: the moment of the amendment with spenders' requests in flight, a thief who mines, a lying node, the simulation and the fuzzers.
