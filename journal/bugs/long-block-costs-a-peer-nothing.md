# A peer was not charged for the blocks that it made a node read

[A review](../checks/attacking-old-payouts-and-flowing-sweeps.md) found that a compact block makes a node load the block with that id, and was charged only for its requests. We found that a bare header of an unsealed block does the same, at no charge at all.

The relay now loads blocks in one place, which charges the peer for their bytes. `WantBlock` was charged so already. Its 16 MB a second is the rate at which a peer may sync, and we left that.

An honest peer now pays twice for a long block that arrives after its download. The test is `a_short_message_that_names_a_long_block_is_charged_for_that_blocks_bytes`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
