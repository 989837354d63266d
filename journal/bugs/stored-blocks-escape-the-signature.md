# `basalt.signed_blocks` took the stored blocks on trust

An independent review of [that setting](older-networks-trusted-their-server.md) found it by reading, and a test then showed it.

## Cause

A node counted deposits once its books had passed the first signed height. But operators add the setting after Basalt has mined that block, so the older release has stored it, unchecked. A false server that had fed that release a forged deposit had it counted after the upgrade too.

## Fix

A node that starts with books past that height counts and signs nothing until it has checked a signature. It asks for its newest block again, so it need not wait for the next one. If that block is unsigned, the status says so, and the node leaves the branch once a signed one has more work.

We did not store the result. A node could have gone back to the older release in between, and nothing would show it.

## Cost

On such a network, each start fetches one block more, and the node credits nothing until its server has answered.

## Test

`nor_does_it_count_the_unsigned_blocks_that_it_had_stored_before_it_got_that_setting`.
