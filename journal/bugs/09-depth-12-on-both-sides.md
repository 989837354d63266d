# Bug 9: both sides of a split reported depth 12

## How it showed

Seven devices and about 40% of the hashrate were cut off from the rest, so that neither side could seal. Nodes on both sides answered `"depth": 12` and more for their own withdrawals.
After the split healed, one side's withdrawals got other numbers, and those whose accounts had signed a rival were never paid. A client that acted on confirmation depth 12, as we promise that it may, was misled.

## Cause

`depth` counted blocks on the node's best chain. Two sides can each bury a spend of one balance, so no count of blocks can be binding. Only the seal is, and only `state` showed it.

## Fix

The seal is now the twelfth confirmation. `depth` stays at 11 until the request's block is final, and is at least 12 from then on. That also holds for a provisional payment in an emergency, which stays at 11 until
Basalt settles its block. Every route and event takes the figure from one function, and the wallet and the dashboard show what the API says. Members still attest by the plain count of blocks.

## Cost

While seals are stopped, `depth` does not show how many blocks have followed. On a healthy network, it reaches 12 later by the time that a seal takes. The field keeps its name and type in `/v1`, on purpose: the clients
that most need the new meaning are those that already read it.

## Tests

In `crates/larkspur/tests/product/wallet.rs`, `a_late_withdrawal_says_why_is_not_called_saved_and_is_paid_when_quorum_returns` requires depth 11 under 24 blocks without a seal, and
`in_an_emergency_a_withdrawal_is_shown_as_pending_though_it_is_not_saved` requires it of a provisional payment. Both fail without the fix.
We also played the even split again on 41 processes, and each of the 2,138 withdrawals that was reported at depth 12 was paid under the number that it then had.

## Checked independently

We searched the node and its API types for another route or event that gives a request's depth, and found none that bypasses the one function. The first test above used to wait for a `depth` over 24, which was the bug.
It now waits for the same number of blocks, and both tests assert all that they did before.
