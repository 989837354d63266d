# A disk that was full for a moment ended joining for good

## How it showed

An independent test of joining filled a new node's disk while it loaded a snapshot. After more room and a restart the node only replayed, which its pruned server could not serve.

## Cause

A failed join erased the mark which says that a snapshot may replace the store, as catching up does.

## Fix

Only catching up erases the mark. The node also begins again by itself, after 5 s and then at doubling intervals of up to ten minutes, so no restart is needed.

## Cost

A disk that stays too small is filled again at each try.

## Test

`a_node_that_could_not_store_its_snapshot_joins_once_it_can` in `larkspur/tests/node/joining.rs`.
