# What is left to check

The README's [known issues](../README.md#known-issues) are the bugs that a test shows. This page lists what nobody has yet reproduced, attacked or run.

## Suspected from reading

- A wiped device may forget its signature on an emergency payout whose other signers have yet to pledge ([bug 2](bug-02-empty-disks.md#after-a-deadline)).

## Repairs that have had no attack of their own

Every first fix was checked independently, although for many that check was a reading and a rerun of their tests. Each bug's file says which. These repairs followed, and nobody else has tried to break them:

- Giving up [a round that has no quorum](bug-02-empty-disks.md#after-a-deadline), and the [repairs to the founding mark and the frontier](bug-02-empty-disks.md#the-mark-and-the-frontier-checked-independently).
- The wait for peers that are in the middle of their lists of payments ([bug 29](bug-29-wiped-node-denies-deposit.md)).
- Dropping a question for gossip while evicted connections hold memory ([bug 18](bug-18-gossip-memory.md#checked-independently)).
- Checking a late seating's commit first, and sending the seatings that it goes round in the same batch ([bug 46](bug-46-twin-seals.md#checked-independently)).
- The stricter [evidence of a burial](bug-40-deep-reorg-in-an-emergency.md#the-evidence-checked-independently), and counting [a top-up whose sweep is already funded](bug-43-overtaken-top-up.md#the-limit-checked-independently).
- The roll call's [bound on settlements](bug-settled-at-one-node-after-a-reorg.md), and the [payout that only ends a lock](bug-locked-survivors-silence-the-emergency.md).

## Tests

- Bug 42's backlog of 4,500 deposits has been cleared on two cores at 100× speed, but [not at 200×](bug-42-slow-signers.md#the-first-case-run-again).
- No test covers `/readyz` at a device that waits for its votes on their way, or the refusal of one account's deposits over HTTP.
- The fault scenarios, 1,000 nodes and the larger model have not been run since the peer protocol went to version 3.
