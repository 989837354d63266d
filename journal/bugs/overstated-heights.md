# Overstated heights stopped a wallet at every node

We knew of this since [the wallet began to keep its heights](30-seen-is-lost.md). A node that overstated `Larkspur-Seen` once made every honest node answer `not_ready`, until the user deleted a file.

## Options

| Option | Outcome |
|---|---|
| Keep the heights for each node | The header matters only when the wallet changes nodes, so this would bring the old bug back. |
| Drop them at any node that is ready | A node is ready on the devices' word, and the header is there for devices that lie. |
| **Drop them once a lower sealed block is younger than the file** | Blocks' times rise with their heights, so true heights cannot be dropped while the clocks run true. |

The age of the file comes from the wallet's clock and that of the block from the node's, so an offset between the two does no harm. The node must also be ready.
Basalt's height is dropped only if it is over six blocks ahead, since a node that follows the seals has the buried blocks. A smaller excess passes as Basalt grows.

The file used to be written by every command, and raised by every refusal. Its time would then never have aged for a user who kept trying. It is now written only when it rises, and not for a node that is behind it.

## Cost

The wallet is still refused for about six minutes after the lie, and for as long as nothing is saved. It names the file meanwhile, and deleting that still works.

## Tests

`overstated_heights_lapse_once_a_younger_block_is_saved` is new. The older test, in which the wallet is refused until the file is deleted, now dates the file a day ahead.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
