# A final deposit of release 0.1.0 has null fields

This bug is open. An independent test of the upgrade saw it once.

## How it showed

We repeated it on real processes. Nine nodes of 0.1.0 saved a forwarded deposit, and were then wiped one at a time. Each came back with the entry final, and with a null `paid`, `epoch`, `max_fee` and `basalt_height`.
After the upgrade all nine said the same, and the feed listed it as `unattributed`. Announcing the payment filled in the four fields at every node, and added its `saved` entry to the feed. The state and the amount never changed.

## Cause

Basalt's forward does not show those fields, and 0.1.0 kept them only on its nodes' disks. So that release lost them, and the upgrade loses nothing.
What is wrong today is that a final entry can be filled in. We [chose that](../whose-deposit.md#what-stays-open) so as not to take back what 0.1.0 had called final.

## Options

We built neither of these, since each changes a final entry too.

| Cure | What breaks |
|---|---|
| Call it provisional until it is sighted, like a newer deposit. | Every forwarded deposit of 0.1.0 stops being final at the upgrade, and a forgotten one stays so for ever. |
| Never fill it in. | No block says which deposits were forgotten. So every node would have to show nulls for all of them, and take back what most nodes had shown. |

## Test

`a_final_deposit_that_every_node_of_the_first_release_has_forgotten_does_not_change_when_it_is_announced` is expected to fail.
