# Honest nodes made different snapshots

## How it showed

An independent study of new seeds found it in 30510095, 30510056 and 30520196, and showed the first on real processes. A sound node raised `snapshot_mismatch`, and an audit through it failed an honest vault.

## Cause

A snapshot lists the offices, which follow from seals and not from blocks.

1. Two recovery seals had seated one set, and each node kept the first that it saw.
2. A settlement made an election's last block final, and a node listed its offices before a seating below that block had arrived.

## Fix

All nodes end up with one twin, and a node that already differs gets the signed one from its peers. [The design](../twin-seatings.md) has the options. A node lists its offices only once a seal covers the snapshot's block.

## Cost

There is one new message, which nodes send only while their snapshots differ. An epoch whose last block is only settled gets its snapshot after the next seal, if at all. It had no quorum for one before then either.

## Tests

The three stories in the simulation's `twin_seatings.rs`, and `a_cut_of_a_settled_block_waits_for_a_seal_and_has_a_seating_that_came_meanwhile`. `a_cut_is_made_only_of_a_sealed_block_and_later_seals_leave_it_alone` took its cut after a settlement, and now takes it after a seal.
