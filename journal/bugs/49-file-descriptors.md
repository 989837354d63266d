# Bug 49: strangers could use up a node's file descriptors

## How it showed

Under a shell's usual limit of 1,024 descriptors, idle connections to the two public ports left none for the operator's port.

## Cause

The ports together admit more than 1,024 connections, and only the systemd unit raised the limit.

## Fix

A node raises its soft limit to 4,096 when it starts. If the hard limit is lower, it refuses to start and says what to raise.

## Cost

A node no longer starts under a hard limit below 4,096.

## Tests

`the_operators_port_has_room_under_the_usual_limit_on_file_descriptors` and `a_node_that_cannot_have_enough_file_descriptors_says_so_and_does_not_start`, in `crates/larkspur/tests/node/starved.rs`.

## Checked independently

The ports' limits and the systemd unit's limit of 8,192 were read against the 4,096, and no fault was found.
