# A node that was stopping refused to give its status

## How it showed

An independent test of the promises recorded one `not_ready` among 325 calls of `/status`, from a node that was stopping. With 16 callers, we saw it in three runs of three.

## Cause

The node stopped its replica first, and its connections stayed open until the replica's thread had ended.

## Fix

It closes its ports first. We first dropped the link to a separate signer with them, but then read that the replica would take that for a crash.

## Cost

A call that is under way at the signal loses its connection, where it might have got `not_ready`. A node whose disk has failed can still give that answer for a moment before it ends, since it has no status that it could vouch for.

## Tests

We saw `a_node_that_is_told_to_stop_gives_its_status_for_as_long_as_it_answers` fail without the fix.
