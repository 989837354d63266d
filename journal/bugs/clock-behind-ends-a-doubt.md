# A device whose clock was behind took old payouts for new ones

## How it showed

We suspected it from reading [an earlier repair](old-disk-forgets-a-pledge.md#two-more-roads-and-their-repairs), and then showed it in the simulation, with thresholds of 3 and 2 of 4. A device came back with an old disk, a Basalt server that lagged and a clock that was behind.
It read a payout from before its start, which ended its doubt. It then helped to seal a rival of a later payout that it had signed, although its clock had been put right.

Devices with old disks also [denied a seal](old-disks-miss-a-late-payout.md) whose payout they could see, if their clocks had been behind when they rejoined.

## Cause

A device took the time of its start, and of its rejoining, from its wall clock, and never corrected them forwards.

## The first fix

A device measured the time since those moments on the steady clock, so that they moved when its wall clock was put right. A doubt came back if the payout that had ended it no longer looked young.
That left a clock that stays behind. Such a device refuses the newest blocks, but if the producers pause for as long as it is behind, it catches up, and helps to seal the rival.

## Fix

A device no longer asks its clock. Once it has rejoined, it has a block record a *stamp* (`replica/src/signing/stamp.rs`). That is a request which does nothing, and which carries a random number that the process drew at its start.
A block is younger than the process if it records that stamp, or builds on one that does. The rule reads only the two chains, and it holds even if every clock is behind.

Nothing less would do. Chains that the device has put nothing into look the same whether it reads them as they grow or long afterwards. The other devices could have told it their time, but that fails if their clocks are behind too.

A stamp pays no fee, since a device holds no money. Only a key that is or was a device's can make one, once in a block, and a mempool holds one for each.

## Cost

The chain has a new kind of request, within version 3, and blocks and searches show it as `stamp`. Each start of a device adds one, of 117 bytes. A hostile or retired device can add one to every block.

After a deadline, a doubt or a blank pledge now ends only with a payout for the stamp's block or a later one. That is usually the next block. Whoever keeps stamps out, by mining every block or by paying to fill them, prolongs the wait for as long.
A wrong clock no longer prolongs it. A device whose stamp is final no longer doubts its pledges at a deadline, where it used to until the baton had left the set that it found in office.

## Founders

A device that took its start for the network's first used to make no stamp unless it came to doubt its pledges. We had tried stamps there too, and at least three tests in the simulation no longer reached the faults that they stage, since the first blocks of every network had changed.

At first such a device went by its clock. An independent tester broke that in the simulation and on real processes, with four devices. Two were restored from snapshots from before the first start, with the clocks of that time,
and rejoined beside one that had been cut off since then. They took old seals for young ones, and raised no doubt at the deadline. A rival of an emergency payout was sealed while all servers were up to date, and the devices halted.

After the first repair, a founder went by its clock only for a seal that its process had itself precommitted. [That was broken too](#the-rule-for-founders-checked-independently), and founders now [make stamps](#stamps-at-the-first-start).

## Tests

These are in `testing/sim/tests/network/lost_disks.rs`, and all go on until seals resume.

- `nor_does_it_if_the_clock_was_behind_at_that_start`, the test after it, and `nor_if_their_clocks_were_behind_that_seals_block_when_they_rejoined` failed before the first fix.
- `a_device_whose_clock_stays_behind_seals_no_rival_while_the_producers_pause` and the test after it, in which three clocks are behind, failed before stamps.
- `restored_founders_whose_clocks_stay_behind_take_no_old_seal_for_a_young_one` failed before the first repair for founders.
- `nor_one_that_they_have_helped_to_decide_once_more` failed before founders made stamps.

`crates/chain/tests/chain/stamps.rs` covers who can make a stamp, and how often.

## Checked independently

The three tests failed without the first fix, and the second also if the doubt did not come back.

The case that it left open needed only one clock that is behind. An independent tester showed that in the simulation and on real processes, with four devices and a clock that was 32 s behind. A rival was sealed, Basalt mined the payout, and the devices halted.
With stamps, the same run sealed no rival, the payout's block became final, and seals went on. That tester wrote the stamps.

A second tester read them, and found no way to pass off an old block as stamped, or to keep a stamp out for free. Four devices then ran on real processes under load and past a deadline, with 36 restarts, some in quick succession or with empty disks,
and with forks and Basalt reorgs. Blocks recorded 31 stamps, all 742 withdrawals were paid, and the audit passed. Full blocks, a full mempool, a waiting approval and a retired device were checked by reading alone.
That tester broke [the case of founders](#founders), and repaired it. Run again on real processes, it sealed no rival, the payout's block became final, and no node halted.

## The rule for founders, checked independently

A third tester broke that repair in the simulation, with four devices. The device that had been cut off held a lock for the first seal. The two restored founders took it on, and decided that seal once more with it. Their own precommits and their clocks
then made its block look young, so they raised no doubt at the deadline. They sealed a rival after all servers had caught up, which the known issue of servers that lag does not cover. It was not run on real processes.

A founder could distrust the first seal, or any lock that it has taken on. But a later lock, or old attestations, should do as well, since nothing in a vote shows when its block was made.

## Stamps at the first start

No device can know that a start is the network's first, so every device now makes a stamp once it has rejoined. That closes the case above, and founders have no rules of their own for a block's age or for asking again.

The cost is one stamp for each device in a new network's first blocks, which uses up nonce 0 of its key. A founder keeps watch until its stamp is final, where it used to stop at the first seal that it had voted for. It doubts its pledges at the first deadline only if that comes sooner.
`the_founders_of_a_network_that_is_really_new_reach_its_first_deadline_without_a_doubt` covers the ordinary case, with producers that start late and a device that is lost.

The stamps change the first blocks of every network, and [three tests needed a new setup](../checks/tests-that-were-changed.md). Nobody else has yet tried to break this fix, and its case has not been run on real processes.

## The founders' stamps, checked independently

A tester played the case on real processes, with four devices and a one-way cut. A build from before the fix sealed a rival in two of three setups, and the fixed build in none.
Fifteen first starts of 2 to 20 devices also passed, each under 24 random kills, wipes, pauses and cuts, with the first deadline before, during or just after the start. Nobody has tried a first start with lying devices, or with a miner that keeps stamps out.
