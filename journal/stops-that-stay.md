# Stops that stay

We went through the recorded cases in which the network stops until people act, or for good. These are the ones that we left.

## Repairs that we built and dropped

**[A seating that the others went round](bugs/46-twin-seals.md#what-is-still-open).** We let a past committee's seating make its block final while the tip names that committee as the baton's holder. Its expected failure then passed.
We then staged the same seating after the handover, and all four members stayed at block 232 of epoch 1 while the others reached block 533 of epoch 2. The case of the high number also still failed.
The eleven hostile devices choose their moment, so the rule gains nothing against them, and it gives old keys a say. A node could instead count the attestations of its own office in that seating, but the devices choose which ones a seal holds. We did not build that.

**A seal with a high number.** The misled members' attestations count only above that number, so we had them name their set's seating in place of their newest seal. Its expected failure then passed, and the seating's did not.
But `devices_that_all_came_back_with_old_disks_do_not_decide_an_old_number_again` failed, since that number is what holds such devices back. A member could lower it only on proof of a rival seal, but eleven devices would then use the seating. We did not keep it.

**Hashrate that is rented for one epoch.** We took the usual rate from the second best election in place of the best. In `a_lower_rate_ends_with_the_election_in_which_the_hashrate_comes_back`, a miner with 19% of the hashrate then won 40% of the weight, which breaks
[the bound on theft](../docs/security.md#the-election). The renter would also only need a second day. Elections stay void for ever only if it has two thirds of the weight and the baton, and it can then refuse any spend, whatever the rule on elections.
A miner that orphans the members' blocks looks to them like devices that silence them, so that vote stays with their operators.

**The halt after a deep reorg.** We had a node resume without its operator once the vault had a reserve again. Of the 43 tests in `recovery.rs`, 14 failed, and we did not look into each.
We promise that signing resumes only once both layers have accepted the loss. Without that, whoever can reorganize Basalt could take the reserve again after each top-up, with nobody asked. A restart still forgets an acceptance, which costs its operator one command.

## Limits that no rule removes

These were arguments. We later built a cure for each: [lost keys](bugs/lost-keys-freeze-funds.md), [lost devices](bugs/five-lost-devices-end-seals.md), [a slow election](bugs/52-void-election-no-recycle.md#the-first-of-those-rules-built) and [a fifth twin](bugs/08-lost-on-a-losing-fork.md#room-for-requests-that-no-money-backs). Only the last one held.

**Lost keys.** An address that takes *k* of *n* keys freezes when *n* − *k* + 1 are lost, and no single key may move funds. A third leaf with a longer timelock would move that limit and not remove it.
Five devices can wait out any timelock, so it would also lower the thresholds for theft by just as much.

**Five lost devices.** A change of seats needs a seal, and the ten that are left cannot tell five dead devices from five that are cut off. If the emergency quorum could seal, two quorums would share one device, and one liar could seat two sets.
The emergency leaf still pays every withdrawal.

**[A slow election](bugs/52-void-election-no-recycle.md#the-argument-that-no-fix-is-possible) and [a fifth twin](bugs/08-lost-on-a-losing-fork.md#no-bounded-store-keeps-them-all).** We read both arguments again and found no gap.
The attempt on the usual rate above shows what even a small relaxation of the first one costs.
