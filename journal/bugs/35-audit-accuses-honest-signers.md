# Bug 35: `larkspur audit` accused honest signers

## How it showed

It failed a history in which a deep reorg had undone two honest handovers, saying that one handover had brought two new devices. It also said that the baton had been usurped when the node merely withheld its seals.

## Cause

Every finding was a verdict, although the node is not trusted and Basalt keeps no trace of a lost branch. The audit also read two handovers in one block as one.

## Fix

The audit now follows the baton through each payout, so two handovers that are mined again pass.

A finding is *conclusive* only if no lying node and no deep reorg could cause it. The others end the audit with code 4 and the word "UNDECIDED", and are never a pass:

- The node served an invalid block or seal, or an unsealed fork that lacks a payout's block.
- A handover names a set that was elected, and whose seal the node does not show. An honest handover relies on a block after that election, so the node cannot hide the election too. An address that was never elected is still a failure.
- Larkspur has a credit that Basalt does not show, and no rewind of it.
- A handover brought two new devices. This is reported only when everything else is in order.

A history that has recovered from a deep reorg still passes, with a warning that names the loss. The audit can tell that money left it only by recorded payouts, and that all that is owed is there.

## Cost

A false credit, or two changes of device approved too quickly, now gives code 4 and not 3. A script must treat every code but 0 as no pass.

## Tests

`a_node_that_withholds_its_seals_…` and `an_audit_passes_two_honest_changes_of_device_…` in `product/audit.rs` failed before the fix. The `audit` crate has
`a_handover_that_changes_two_seats_at_once_is_found`, which checks that this finding is not conclusive, and also `a_seal_that_the_node_withholds_leaves_the_audit_undecided` and `so_does_an_unsealed_fork_…`.

## Checked independently

The whole audit was run inside the simulation, before and after each calm, with all seals and with some or all withheld. That covered seeds 0 to 59, and later the tests of recovery, stranded coins, void elections and changes
of device, with the renewals and the fixes of bugs 43, 44 and 54 to 56. It accused nobody. `an_audit_passes_forwards_renewals_and_the_sweeps_of_late_deposits_and_dust` keeps one such run.

One route was **still open**. Without `--genesis`, and before the first payout, a node could serve a genesis with larger balances, and the audit said "FAILED" without the hash that its help says to check. It now always names a genesis that it took from the node. The
test is `an_audit_that_fails_names_the_genesis_that_it_took_from_the_node`.

The test of two undone handovers accepts code 4 whenever the audit speaks of two new devices, so it would not notice if two handovers in one block were read as one again.
`two_handovers_in_one_block_pass_if_each_changes_one_seat` now would.

That test, `a_seal_that_the_node_withholds_…` and `so_does_an_unsealed_fork_…` were each seen to fail with their part of the fix disabled.
