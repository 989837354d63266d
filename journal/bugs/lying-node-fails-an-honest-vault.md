# A lying node made the audit accuse an honest vault, or run for ever

An independent test of the audit found these in release 0.4.0.

## How it showed

A node and the smallest pool served two forged blocks, of which one invented a credit and the next undid it. With them came a seal with no signatures and an old number. The audit exited with 3: the vault was 990 BTC short.

A node whose list of seals never ended made the audit grow by 45 MB a second. And a node that had joined and pruned could serve no audit at all, even one that was up to date.

## Cause

The replay's end was taken from all seals, and those with old numbers were then dropped unchecked. A block whose credit Basalt did not show was *settled*, so that a later rewind could be read. That made it final, in the audit's memory too, on one miner's word.

## Fix

- `Replay::expect` gives the end, from the seals that it will check and from the block on which a payout relies.
- A parked block is *endorsed* and not settled. It is read in the same way, but only a seal keeps it for the next audit. The first fix alone was not enough: a seal with a new number and no signatures fails the audit as undecided, but had left the forged blocks final, and the next audit would have accused the vault.
- An audit's memory belongs to one release, so what 0.4.0 has stored is not read again.
- A list of seals cannot be longer than the elections that the time since genesis allows. An independent review of this fix found the same in the list of committees, which the wallet reads too. The client has no genesis, so it stops at 100,000. A rate limit is waited out for two minutes, and no longer.
- If a node answers `pruned` for the first seatings, the audit asks for those after the ones that it has checked. It does not always start there, since hostile devices can add a seating in the middle of that list.

## Tests

`blocks_that_only_a_miner_has_signed_are_neither_asked_for_nor_kept` in `audit`, and `a_node_whose_list_of_seals_never_ends_leaves_an_audit_undecided` with its neighbour in `product/audit.rs`.
