# A wiped device forgot its signature on an emergency payout, and helped to seal a rival

## How it showed

We suspected it from reading [bug 2's fix](02-empty-disks.md#after-a-deadline), and then showed it in the simulation, with thresholds of 3 and 2 of 4. A device signed an emergency payout and was wiped.
The other signer had yet to pledge, so the new disk took on nothing, and voted for a seal on another fork. The payout was then mined, and every node halted. Basalt had paid a withdrawal that the sealed chain lacks.
With 15 devices it takes four that are wiped or lie.

## Cause

A new disk took on the pledges of eight others, which include a signer of every *complete* payout. But a coordinator can hold one signature and get the others later, for as long as the baton is unspent.
No other device need know of the payout meanwhile.

## Fix

A new disk now assumes that it has signed everything that it could have. If the deadline has passed at the address where the baton is buried, it stores a *blank pledge* when it rejoins (`cosign/src/policy/pledges.rs`).
It then votes nil until Basalt has buried a handover, or a payout that relies on a block above its tip of that moment. Either was signed after the loss, so no payout from before can follow it.
That rule reads only the two chains, so a liar that hides its pledge gains nothing either.

The device signs payouts meanwhile, but [its word does not count](wiped-device-takes-back-a-settlement.md) in roll calls. If seals stop and nobody withdraws, it makes a payout that pays nobody, as a locked device does.

We also weighed having eight devices pledge before any of them signs. That adds a round to every emergency payout, and still relies on the others' word.

## Cost

After a deadline, seals that need a wiped device's vote wait for 12 Larkspur blocks and six Basalt blocks, or about 70 minutes. The reserve may pay for one empty payout. If no payout can be made, they wait until one can.
The device passes `/readyz` meanwhile, and only its log says that it votes nil. The store has a new table, `blank_pledge`, in version 3.

## What remains

At first a blank pledge did not count during a recovery from an undone credit. [It does now.](recovery-waives-pledges.md)
A device with an *old* disk has [a rule of its own](old-disk-forgets-a-pledge.md).

## Tests

Both are in `testing/sim/tests/network/lost_disks.rs`.

- `a_wiped_device_seals_nothing_against_a_payout_that_it_signed_before_the_other_signers_did` failed before. The simulation cannot hold back one signature, so the test sets the other signer's disk back while the wiped device asks it.
- `after_the_deadline_seals_go_on_although_they_need_a_wiped_device` fails if the device makes no payout of its own.

## Checked independently

On real processes, a signer of a pending emergency payout was wiped while a longer fork waited. It sealed no rival, and no node halted. Devices were also wiped at random in the [runs past a deadline](old-disk-forgets-a-pledge.md#checked-independently), and seals went on afterwards.
A signature that a coordinator holds back was not staged.

The fix as it first stood had the same gap as that for old disks. A new disk that rejoined behind a Basalt server which had stalled under the deadline made no blank pledge, and helped to seal a rival, with 4 and with 15 devices.

A later check on real processes found that the wait did not always end. With thresholds of 3 and 2 of 4, one device was dead past the deadline, and another was then wiped. Its blank pledge was released, but it still waited for the pledges of three others,
so it went on voting nil while it passed `/readyz`. Seals resumed only when its operator vouched. They resumed by themselves if it kept its disk, or if the fourth device died only after it had rejoined. [That is fixed.](wiped-device-votes-nil-for-good.md)
