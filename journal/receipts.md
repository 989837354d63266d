# Receipts and the walk of the baton

## The problem

An exchange could not prove a single payment. A Basalt output shows an amount and a script, but not whose request it paid, and two withdrawals may be alike. The audit proves all of them, but needs both whole chains.
The wallet had the same gap for deposits. It checked that an address follows from the vault's, and took the vault's from the same node. A proxy that forges both answers passed every check, as `tests/product/receipts.rs` still shows.

Both need one fact: which mined transactions are the vault's payouts.

## What can show that a payout is the vault's

| Option | Why not, or why |
|---|---|
| Its signatures | A replaced payout is signed too, and old keys can be sold. |
| Seals and seatings from genesis | Sold keys can seal another history, unless the client has a checkpoint under two weeks old. |
| Every payout since genesis, linked by txid | It needs no assumption, but up to 52,000 transactions a year. |
| **A walk that jumps within an address for 2,016 blocks** | About one payout an epoch. It assumes only what the threat model does: signers guard their keys for that long. |

The limit binds only a jump. A payout that spends the last genuine baton itself counts after any gap, or the four silent weeks before an emergency would end every walk.

The first design gave a request its number by a proof against a state root. No root is needed: a header counts the withdrawals so far, so the block's body numbers them. The cost is the whole body in the receipt, at most 650 kB.

## Decisions

- **The node gives only heights, and they are only a shortcut.** The design let a walk end at a spent baton within 144 blocks of the tip, and fail otherwise. Here a wallet whose jump fails, or whose last baton is spent, reads every block from there.
  So a walk always ends at the unspent baton, a lying or lagging node costs only time, and there is one rule less. The node needed no new table: it finds the heights by bisecting the rows that it keeps for headers' prices.
  Those miss a payout that pays nobody and hands nothing over, which is one more reason for the fallback.
- **The check needs `--genesis`.** We considered running it whenever a Basalt server is named, with the node's genesis. A thief's node would then name its own first baton and pass, so the wallet would claim a check that it had not made.
  Pinning the first genesis that it sees fails a wallet whose first node is the thief, and one key may serve several networks.
- **Each Merkle proof includes the coinbase.** Bitcoin's tree does not commit to its depth, so a mined transaction of 64 bytes can pose as a branch over a transaction that was never mined. A true coinbase at the same depth rules that out.
- **A receipt holds every Basalt header since genesis.** Heights decide whether a jump is allowed, and only an unbroken chain proves them. That is 8.4 MB of hex a year. Leaving out each parent's hash would save two fifths, but no other tool could then read them.
- **The checker's message never prints the hash that the receipt expects.** It names the height, since a user would paste the hash and so trust the forger.
- **No burial is required.** The trusted block says what is mined, and the result gives its confirmations. For a deposit, even a handover that a reorg later undoes names an elected set.

## Figures

These are single runs of a debug build against the small demo, on a busy machine. In the second, Basalt mined 10,000 blocks at once, so the walk crossed a gap far beyond the limit of a jump.

| Basalt's height | Receipt | Writing it | Checking it | `deposit --genesis`, first walk |
|---|---|---|---|---|
| 57, after ten epochs with hundreds of payments in a payout | 0.9 MB | 0.14 s | 0.03 s | 0.11 s, and then 0.05 s |
| 10,051 | 2.4 MB | 0.34 s | 0.03 s | 0.16 s |

We guessed that Basalt's headers would be most of a receipt. On a busy network the handovers and their parents are more, at 68 kB an epoch here, because a txid covers every payment in them.

## What is not covered

A receipt proves a payment, never that there was none. A transfer has no receipt, since nothing on Basalt pays it. A wallet whose own server is weeks behind would accept the keys of that time.
