# Coordination: one goes first

## The problem

Someone must choose a payout's terms and gather its signatures. The baton makes it safe for anyone to, at any time, so the
only questions are speed and waste.

## One with backups, or several at once

Same runs as in `batching.md`: the hard hour with seeds 11, 12 and 13, each on an idle machine with 8 cores.

| | Commit | p50 signing wait, ms | p99, ms | In the first block | CPU of all devices, s |
|---|---|---|---|---|---|
| **One, the others step in** | 6051785 | 69, 46, 63 | 202, 107, 301 | 98.9, 98.6, 100% | 274, 205, 250 |
| Three at once | 356a667 | 94, 74, 100 | 251, 450, 436 | 98.5, 94.9, 99.0% | 348, 295, 333 |

Three coordinators triple the signing and were slower in every run. They might have helped when the leader dies, but the
coordinator is the device that proposed the last seal: when it dies the seal stalls too, and the next seal names a live one.
What is left for the backups is a leader that seals and does not pay. They give it 350 ms for each device ahead of them, look at
Basalt, and then stand in for 15 s without waiting again.

Sweeps are led from the other end of the list of devices, so that checking their signatures never competes with a payout.

## The fee is signed before we know who signs

A witness grows by 16 vB for each member in it, and the fee must be fixed before anyone answers. We weighed three ways, and built the last.

1. *Price for the largest quorum.* Then the real rate is higher than planned, the next replacement must beat that rate at the
   largest size again, and the fee compounds at every seal. (A hostile coordinator was later shown to get 55 times the fee that
   way; see `hostile-parties.md`.)
2. *Price for the smallest, and wait for the heavy members.* That is waiting for an absent signer.
3. *Price for the smallest among those who seem to be there. If a larger quorum answers first, ask again at its price at once,
   and leave the first request open.* No timer is involved, and a hung member costs one round trip. It is then not counted on,
   for a time that doubles whenever it happens again.
