# What is left to check

The README's [known issues](../README.md#known-issues) are the bugs that a test shows. This page lists what nobody has yet reproduced, attacked or run.

## Fixes that are left to try

- A node could report a payment only once the devices have named it ([bug 29](bug-29-wiped-node-denies-deposit.md#what-the-inventories-leave-open)). That has not been built.
- Bug 46: [handovers that name every elected set](bug-46-twin-seals.md#handovers-that-name-every-elected-set). A prototype passes the marked tests. It needs a new version of the chain, and has one flaw that is not repaired. Its [patch](prototypes/bug46-name-every-elected-set.patch) is kept, with its attacks.
- Bug 44: [a forward that spends the old set's connector](bug-44-honest-deposits-counted-as-lost.md#what-is-left-to-try). It needs a new kind of Basalt transaction, and nothing has been built. The [patch](prototypes/bug44-paid-connector.patch) of the design that failed has the attack to try on it.
- `wallet withdraw all --nonce N` could compare the request that it finds with the account's balance of that time. No route gives a past balance.

## Suspected from reading

- A new disk may still help to deny an undone settlement if it is shown too short a chain, or if it rejoins while every Basalt server in its reach has stalled under the deadline ([both cases](bug-wiped-device-takes-back-a-settlement.md#what-stays-open)).

## Repairs that have had no attack of their own

Every first fix was checked independently, although for many that check was a reading and a rerun of their tests. Each bug's file says which. These repairs followed, and nobody else has tried to break them:

- [Beginning a record](bug-wiped-device-votes-nil-for-good.md) when a blank pledge ends, and [checking payouts that show late](bug-old-disks-miss-a-late-payout.md).
- Having a device with a founding mark [wait for its frontier](bug-02-empty-disks.md#giving-up-rounds-checked-independently) once there is a seal.
- Having a node reach [what is final at all eight devices](bug-settled-at-one-node-after-a-reorg.md#the-other-direction) of a roll call.
- [One pause for all peers](bug-29-wiped-node-denies-deposit.md#one-pause-for-all) after a false batch of payments, and [the devices' inventories](bug-29-wiped-node-denies-deposit.md#the-devices-inventories).
- The [blank pledge](bug-wiped-device-forgets-a-signature.md) of a wiped device, and showing the buried baton's address for memos and no unburied one for top-ups ([bug 46](bug-46-twin-seals.md#a-deposit-to-a-set-that-is-then-passed-over)).
- [Suspecting a seal](bug-old-disks-deny-an-emergency-payouts-seal.md) behind an emergency payout, and naming [a seating](bug-roll-call-misses-a-seating.md) in roll calls.
- Beginning a marked device's record [after a deadline](bug-first-start-after-a-deadline.md).
- Keeping the devices' waits [during a recovery](bug-recovery-waives-pledges.md).
- Dropping a question for gossip while evicted connections hold memory ([bug 18](bug-18-gossip-memory.md#checked-independently)).
- Keeping [a block's hash apart](bug-payments-read-their-whole-block.md) from its list of deposits.
- Counting only the fee outputs that can sweep a top-up ([bug 43](bug-43-overtaken-top-up.md#the-repair-checked-independently)).
- Counting [only fetches](bug-43-overtaken-top-up.md#only-fetches-count) against a short vault's four, and funding [several top-ups](bug-several-top-ups.md) at once.
- Letting [no withdrawal from after a deadline](bug-new-withdrawals-hold-the-baton.md) hold the baton.

## Tests

- Bug 42's backlog of 4,500 deposits has been cleared on two cores at 100× speed, but [not at 200×](bug-42-slow-signers.md#the-first-case-run-again).
- No test covers `/readyz` at a device that waits for its votes on their way. The other devices end that wait after a timeout, so a test on real processes would race with it.
- Most fault scenarios, 1,000 nodes and the larger model have not been run since the peer protocol went to version 3.
