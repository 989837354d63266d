# Tests that had lost their point

An independent review of release 0.2.0 found the first two.

**The reserve's floor.** Commit 00a90bab gave a test of large recycles another workload, and dropped its assertion that the reserve stays above the floor. The old test is back beside the new one, as `the_reserve_stays_above_its_floor_while_a_withdrawal_waits_for_pending_sweeps`. It passes.

**Four devices at the first seal.** `nor_do_they_while_the_first_seal_is_being_decided` was expected to fail until [the anchor](../anchor.md) came. It then passed, but with seven devices and no restored founding marks. Three stories now play it with four again:

| Two of the four devices lose | Outcome |
|---|---|
| Their disks | Their anchors remember the precommits, and there is one seal. |
| Their machines | They stay cold, and make no seal until their operators act. |
| Their machines, and get their founding marks back | **They still make a second seal.** This is the original staging, and it is expected to fail again. |

So the bug was narrowed and not removed. A mark lives in memory, and counts only for an hour and in its own boot. It now takes a snapshot of a machine's memory, which the threat model rules out for the sake of the keys.
We see no fix. The restored devices and the one that missed the round are a quorum whose every input is that of a new network. To wait for all devices would let one absent founder stop the founding.

**An allocation of 256 GiB.** [The fuzzer](final-fuzzing.md) could fail in a walk that redb makes only with debug assertions. Those are now off for redb alone, as they are in the tests, and the input is kept in `testing/fuzzing/tests/smoke.rs`.
There the node's own code refuses that store. We have not run `scripts/fuzz` with the new settings.
