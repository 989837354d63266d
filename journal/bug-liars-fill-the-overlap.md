# Faulty devices that fill the overlap of two quorums make two histories final

We found it with [the model](model.md). `nor_do_four_liars_and_three_replaced_machines` shows it for two seals. `four_liars_do_not_undo_a_seal_after_the_deadline` is new, and shows it for a seal and an emergency payout. Both are expected to fail.

## Why no rule of the devices closes it

Eleven devices must be able to seal while four are dead. Let seven of them lie, cut off the other four, and bring the dead back. Those see a quorum that has sealed nothing, and must go on with it. After a deadline, four liars and the four that return are the eight that must free the funds.
The members do not stop either, because they attest whatever is 12 deep. They could, if they kept a record and a lock. That would be a second round of agreement among anonymous signers with no anchors, and we have not built it.

## What we tried

The three replaced machines become warm on eight witnesses, of which four lie and four missed the seal. With nine witnesses, that story kept one history. The story after the deadline still forked.
But seven machines that rebooted at once then stayed cold, and so did three beside four dead devices. The second of those is exactly what the honest devices see in the attack, so no rule can allow one and refuse the other.
We did not keep it. It breaks a promise about plain faults, and by the same count five liars and two machines would still be enough.
