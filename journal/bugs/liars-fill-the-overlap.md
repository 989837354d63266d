# Faulty devices that fill the overlap of two quorums make two histories final

We found it with [the model](../model.md). `nor_do_four_liars_and_three_replaced_machines` shows it for two seals. `four_liars_do_not_undo_a_seal_after_the_deadline` is new, and shows it for a seal and an emergency payout. Both were expected to fail, and have [other names now](#a-second-round-secret-tickets-and-a-lead).

## Why no rule of the devices closes it

Eleven devices must be able to seal while four are dead. Let seven of them lie, cut off the other four, and bring the dead back. Those see a quorum that has sealed nothing, and must go on with it. After a deadline, four liars and the four that return are the eight that must free the funds.
The members do not stop either, because they attest whatever is 12 deep. A lock of their own [costs too much](#a-lock-for-members).

## What we tried

The three replaced machines become warm on eight witnesses, of which four lie and four missed the seal. With nine witnesses, that story kept one history. The story after the deadline still forked.
But seven machines that rebooted at once then stayed cold, and so did three beside four dead devices. The second of those is exactly what the honest devices see in the attack, so no rule can allow one and refuse the other.
We did not keep it. It breaks a promise about plain faults, and by the same count five liars and two machines would still be enough.

## A lock for members

We had a member attest nothing while its last attested block was off its best chain, until that block was final or had lost. The lock was in memory, since these stories restart no member.
`nor_do_four_liars_and_three_replaced_machines` then kept one history. The story after the deadline still forked, because an emergency payout needs no attestation. Locking payouts too would not bound that case, since a third of the weight need not meet the half that attested.

We ran 78 other stories, and eight failed. Three of `clocks` and `the_polka_of_a_dead_device_does_not_keep_the_survivors_from_paying` stalled, with no liar, and both tests of the first seeds failed. Any reorg of an attested block leaves the members locked on a branch that nobody will seal.

A member could let go only on proof that its block has no seal. Devices are the only source of that, and it must come from eleven while four are dead. Those are the seven liars and the four that were absent, so a lock that can be released adds nothing.
Members that agreed among themselves, with rounds and records that survive old disks, would be a second federation of anonymous miners. We did not build that.

## A second round, secret tickets and a lead

[A later attempt](../members-second-round.md) modelled a second round among the members, and counted what secret tickets and a reluctance to reorganize would gain. None was built. Both stories are expected to fail again, as `four_liars_and_three_replaced_machines_do_not_undo_a_seal` and `nor_do_four_liars_after_the_deadline`.
