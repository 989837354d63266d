# Wiping nodes in turn destroyed the last copy of the old blocks

## How it showed

An independent test of the known issues wiped every node as the runbook says, each once the last passed `/readyz`. The signers pruned, so they never fetched the old blocks again. After the one archive was wiped, no node had block 1, and no audit could run.

## Cause

The runbook's wait protects the blocks only if the wiped node fetches them again. The node that held the last copy did not know that it did.

## Options

Pruning nodes could stay unready while they see no archive. That does not help, since the archive was up while each of them passed. They could refuse to prune unless two peers have all blocks, but identities are free, so a stranger could either fake that or fill their disks. Only the archive can know, and the operator looks at it before the wipe.

## Fix

A node that keeps all blocks asks its peers for block 1, with the question that release 0.4.0 already answers. Once one has sent it, only that one is asked, once a minute. When it leaves, all are asked at once, so the alarm `last_copy` is up before the last pruning node is ready again. The runbook forbids a wipe during an alarm, and now names this one.

At first any peer with block 1 counted. An independent test of the fix had the last two archives turn pruning on within 17 days of each other, and neither saw the alarm. So a peer is now first asked whether it prunes. It could have declined the question for block 1 instead, but then it could not send that block to a node that is rescuing the last copy.

## Cost

A network with one archive has a standing alarm, which is deserved. An archive whose own peers all prune has it too, until its operator lists another. A hostile peer can keep block 1 alone and hide the alarm, so this guards against mistakes and not against attacks.

## Tests

`a_node_with_the_last_copy_of_the_old_blocks_says_so_until_another_has_them` and `a_peer_that_prunes_is_no_second_copy_although_it_has_deleted_nothing_yet` in `testing/sim/tests/network/pruning.rs`.
