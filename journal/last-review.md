# The last review

Someone who wrote none of the fixes since c5b4744 looked once more at [where they meet](where-the-fixes-meet.md), for lost data, wrong answers, crashes and stalls that never end. It was a short review, of the code at cc0e35d6.

## What broke

[A hostile device could make one that restarted vote nil for ever](bug-lock-without-attestations.md). The simulation showed it, and it is fixed.

## What was read

- Rejoining, frontiers, stamps and pledges, beside the voter's locks and polkas.
- Roll calls and readiness, beside settlements that a deep reorg has undone.
- The checks on seals and late seatings, and the rules for void elections and renewals.
- How the mempool treats stamps.

Nothing else was found. These verdicts come from reading alone.

| Seam | Why it holds |
|---|---|
| A stamp, and a reorg that takes its block | The device signs it again at the new tip's nonce, and only descendants of a block that recorded it count as young. |
| A stamp, and a full mempool | It evicts any request that is further from a block. To keep it out, an attacker must fill the pool with requests that are ready, and so pay for them. |
| A renewal, and a pledge | A pledge is released by the buried baton's address and not by the set in office, so a renewal that leaves the baton where it is releases nothing. |
| A lock that outlasts a long emergency, and the new check of locks | The chain keeps every election and every final header, so a device that starts can still check that lock. One on a block that Basalt has ruled out holds nobody up. |

The building of payouts, deposits, the store, the API and the wallet were not reviewed, and no faults were played on real processes. The same reviewer [checked the last changes to tests](tests-that-were-changed.md).
