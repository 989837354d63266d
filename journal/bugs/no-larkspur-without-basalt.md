# A node without Basalt stopped serving Larkspur too

Independent tests of the API and of Basalt's client took a node's server away, and then restarted the node or paused it for 3 s. It had the newest seal, but refused requests, accounts and blocks.
After a change of office it refused withdrawals to Taproot, even without a restart.

## Cause

After a start or a pause, a node was not ready until it had reached Basalt's tip. Signing needs that, but answers about Larkspur used the same state.
It also derived addresses only at Basalt's tip, so it could not tell a Taproot recipient from the new vault.

## Fix

The sync state stays as it is, so such a node still signs nothing. It is in sync with Larkspur if its server is unreachable and nothing else is wrong. Its roll calls show that it lacks no seal and no settlement.
A node that has never read Basalt still refuses. Addresses are now derived while the server is unreachable too.

Our first fix served only followers. A restarted device also waits to take part, so it now counts if it is warm, has reached its marks and waits only to catch up.
The node of a separate signer counts if it is level with the signer, and [the bulletin](cold-device-answers.md) has no refusal.

## Cost

Until Basalt is back, the node checks no new seal against the baton. That was already so for one that had not restarted.

## Tests

Those in `testing/sim/tests/network/without_basalt.rs`, `a_node_without_basalt_takes_a_withdrawal_to_taproot_after_a_change_of_office`, and `a_device_and_its_separate_signer_show_accounts_and_take_requests_after_a_restart_without_basalt`.
