# Two seatings of one set

## The problem

Honest devices can seat one set twice: a recovery seal is lost in a power cut, and the next has a higher floor. A node kept the first that it saw. That [stopped a bare quorum](bugs/twin-seatings-stop-a-quorum.md), and [split the snapshots](bugs/twin-seatings-split-the-snapshots.md), which name each office's seating.

## Taking the later twin as a seal

The first model of the vouch had "found no safe way to take such a seal". The fear was that a committee which has left office makes a block final. But a twin also carries over half the weight of the set that it seats. And a node takes it only while its last seal is the other twin, so the old set gains nothing that it does not have over every node that is one seal behind. The model keeps one history with this rule.

Peers of 0.4.0 already send the later twin in an ordinary download. Only the receiver had to change.

## Making the snapshots equal

| Option | Why not, or why |
|---|---|
| Leave the seating out of the snapshot | It is the cleanest, but changes the bytes. Under version 3, old and new signers would reach no quorum, and every audit would fail on past snapshots. Under a new version it helps no network until that is amended, mends no node that differs today, and a joined node would no longer know which seal to fetch. |
| The later twin always wins | A hidden one may be the later, and retired keys can sign a later one at any time. Every past snapshot would then look false. |
| The audit calls such a snapshot undecided | It cannot tell this from a false one, so it would never fail a vault for a snapshot again. |
| Follow most peers | An even split never ends. |
| **The later twin wins until a block commits to a snapshot with that office, and then the one in that snapshot does** | It needs no new rules, and mends nodes that already differ. |

These were weighed by argument, and only the last was built.

A node need not trust a peer about which twin a snapshot has. The offices are one part of the manifest, so it hashes that part again with the twin, and compares the root with the signed one. It asks only if its snapshot differs, or if a whole epoch has passed in which signers signed different roots.

So a snapshot still holds one thing that blocks alone do not fix. The first commitment fixes it.

## What is left

A node of 0.4.0 neither takes a twin nor answers that question, so mending needs one upgraded peer with the right seating.

Two seatings that came late made the audit fail an honest vault, and [are fixed](bugs/late-seatings-fail-the-audit.md).

A device that holds a hidden seating and the seal after it refuses the later twin. If it is needed for a quorum, seals wait until another device starts or its store is wiped. `a_device_that_holds_a_lost_seating_and_the_seal_after_it_completes_a_bare_quorum` is expected to fail.
It could take any twin with a higher number and no lower block, if no device has been replaced, since a twin carries the weight of the set in office too. That changes what makes a block final, and we had no time to model it.
