# Keeping Basalt's blocks for a late handover

## The problem

Before the books connect a handover, they read the blocks since its election again, to find what was paid to the new addresses. A pruning node's server keeps 3,024 blocks, and a handover can wait 4,032 or more. [The node then stopped for good](bugs/late-handover-stops-pruning-nodes.md).

## Options

The sizes are worked out for full blocks, which have about 1 MB without witnesses. None was measured.

| Option | Disk in normal times | Why not, or why |
|---|---|---|
| Ask the server for more blocks | None | No constant is enough. An overdue withdrawal holds the baton for as long as it likes. |
| Warn when the wait nears the server's limit | None | Nobody can make a pruned server keep more without downloading Basalt again. |
| Keep only the payments to the elected addresses | None | See below. |
| Keep every block since the last handover's election | 2.3 GB | The blocks must stay until no checkpoint is older than that handover, so the node would hold nearly as much as its server. |
| Fetch a missing block from Larkspur's peers | None | It needs a new message, and some peer with an unpruned server, just when the network is in trouble. |
| Copy whole blocks once a handover is late | None | Chosen. |

Keeping only the payments was the obvious design, and it is wrong. A handover reads from the *oldest* skipped election for *all* the addresses that it names. So each later election brings an address that must be looked for in blocks that may be gone by then. A renewal's address can be foreseen and paid early, and a filter matches by chance about once in a hundred such waits. Whole blocks need no address, so a follower also need not derive any.

## The design

The next handover reads from the first sealed election that the buried baton has not reached, or else from the sealed block's Basalt height. Once that lies over 144 blocks back, the node copies each new block as it connects it, and fetches the earlier ones by hash, newest first. Each names its parent, so a node that has joined can check copies from before its snapshot.

A handover that was less late is covered by the server: the oldest checkpoint is at most 2,304 blocks deep, and 144 more are still within 3,024. The copies of a late one stay until the oldest checkpoint is past it, since a deep reorg could have the books connect it again.

A node that has never caught up copies nothing. Its sealed block can be years old, and it would copy all of Basalt.

## What is left

A node that first starts, or joins, when its server has already deleted the election's blocks cannot get them. It stops at the handover if it needs one, and its status asks for a server with all blocks.
