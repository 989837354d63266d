# Bug 25: a member's public port said which member it is

## How it showed

While seals were stopped, `/v1/signers` at a member's public port listed exactly one member as live, which was the node itself.

## Cause

A node counts its own keys as live. Only devices hear from members, so anywhere else that key stood alone.

## Fix

A node that is no device shows a member as live only if the newest seal names it. Reading the other routes for the same mistake found three more fields that only a member fills in: `self_vote_ms` and `objection`
in `/v1/election`, and `costly_payouts` in `/v1/status`. A member now shows those on its operator's port only.

## Cost

A member's operator reads those fields at the operator's port.

## Tests

`a_members_public_port_does_not_give_away_which_member_it_is` in `crates/larkspur/tests/product/roles.rs`. The cluster test of a void election compares the two ports.

## Checked independently

The status, the signers, the election and the vault were read for other fields that depend on a member's keys, and none was found.
