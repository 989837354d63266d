# A wiped node passed `/readyz` before it had the transactions of undone deposits

## How it showed

An independent tester found it on real processes, after [the same had been fixed for payments](ready-before-its-payments.md). A deep reorg undid 3,000 saved deposits, which were not mined again.
Each of the eight nodes was then wiped in turn, each after the last had passed `/readyz`, and given a Basalt server without the stale blocks.
Afterwards 18 of 21 sampled deposits answered `not_ready` for good. So did every unknown txid, and the old and new deposits of the accounts concerned. No answer was false.

## Cause

Such a node can get those transactions only from its peers, and the wait after a start did not include them. It fetched 32 a second, and all nodes begin at the lowest txid, so all lacked the same ones.

## Fix

The wait in `relay/refill.rs` now also lasts while the node lacks such a transaction. To keep that short, a node that has got all 64 that it asked for asks for the next ones after 250 ms, in place of 2 s.

| What could keep it waiting | What ends the wait |
|---|---|
| Transactions that nobody has | None has come for 30 s plus the time that it takes to ask for them all. With 30 s alone, it could give up before it had asked for the few that a peer has. |
| A stranger who alone has them, and trickles them out | Each counts once, and the limit of two hours on the whole wait applies. |
| A later reorg | The wait is never begun again. |

A transaction counts whoever sent it. If only known peers counted, a stranger could end the wait early by answering ahead of them.

## Cost

A wiped node whose server lacks the stale blocks fails `/readyz` for about 4 s for each 1,000 undone transactions. If nobody has some of them, it does so after every start, for 30 s and 2 s for each 64.
A stranger who holds those can stretch that to the limit. A transaction whose only holder is away for the whole wait comes back only when that holder does, as an address does. No format changed.

## Tests

`replacing_every_machine_in_turn_by_readyz_keeps_the_transactions_of_undone_deposits`, in `testing/sim/tests/network/recovery.rs`, fails without the fix: the first node passes `/readyz` without 86 transactions.
The unit tests in `relay/refill.rs` have the transactions that nobody has, and the trickle.

The tester's case now passes on real processes. Each node passed `/readyz` after 12 to 15 s, and all eight then showed every sampled deposit as saved.

## Checked independently

The first case passed again, with 12 to 15 s for each node. So did a case with 200 transactions of 43 kB each, in which each node took 13 s.
In the middle of its wait, a device was killed, a follower and a device each had all their peers paused for 85 s, and a producer had Basalt paused. Each showed every sampled deposit as saved as soon as it passed `/readyz`.

All nodes were then wiped in haste, so that nobody had most of 2,500 transactions. A device that was restarted passed `/readyz` after 88 s, and answered `not_ready` for those.
Once it was given a server with the stale blocks, all eight nodes had them within 11 s. No hostile peer was run.
