# An inherited pledge ended one payout too early

## How it showed

A reviewer suspected it from reading, and a test of one device's custody then showed it. A signer pledged a payout whose parent was mined. A reorg of one block took the parent away, and a second device took on the pledge.
Basalt mined the parent again and buried it. The signer was still bound, but the second device was free to vote for a rival of a payout that could still be mined. We did not stage that rival's seal.

## Cause

A pledge ends when Basalt buries a baton with the number that its payout would make. Devices tell each other only the pledge's block, so the second device guessed the number as that of the mined baton plus one.
A new disk was still bound by its [blank pledge](wiped-device-forgets-a-signature.md). A disk that [may be old](old-disk-forgets-a-pledge.md) had nothing else once its doubt had ended.

## Fix

An inherited pledge has no baton number. It ends when its block or a rival is final, or when a handover is buried. Those rules read only the two chains.

## Cost

Such a pledge can outlast the signer's own. That matters only if the best chain has left the pledged block. The device then votes nil until a payout settles a block past the fork, which may wait for the next withdrawal.
A pledge that the device later makes on the same fork is merged with it, and ends in the same way. No format has changed.

## Tests

`an_inherited_pledge_outlasts_the_burial_of_its_payouts_parent`, in `crates/cosign/tests/custody/pledging.rs`, failed before the fix.

## Checked independently

By reading, such a pledge restricts votes and no payout, so it cannot stop an emergency. Any later settlement above its block, or past its fork, ends it.
On real processes, three of seven devices returned and a fourth restarted, while two emergency payouts were open and a reorg had just undone the block of the first. Seals went on with the bare threshold and no further Basalt block, and both withdrawals were paid.
A pledge on a fork that the best chain has left was only read.
