# Bug 8: a withdrawal that was 12 deep on a losing fork could vanish

## How it showed

A withdrawal was buried on the smaller side of a split, and its client stopped sending it. After the split healed, no node knew it. Four ordinary things did that:
a restart just after the reorg, a split of over a day in which the account was funded, a day of prices above its maximum fee, and a full mempool.
The simulation missed it, because its users sent every withdrawal again until it was saved.

## Cause

A reorg returned the lost block's requests to the mempool, and the next seal deleted the block. The mempool lives in memory, evicts, and drops what has been stuck for 2,880 blocks.

## Fix

When a block that has been 12 deep leaves the best chain, the node stores its requests in the table `chain/kept`. A request stays there until a sealed block has used its nonce,
with no time limit. At the start, and whenever the tip moves, the node reads the next 1,024 of them and offers the mempool those that it lacks. They are then rebroadcast like any other.
Approvals of a new device are left out, since their operators may have retracted them.

We first shielded such requests inside the mempool. That needed an exception in each of its limits, and a cap on their number, which a miner's junk could use up. The table needs no shared cap.
The blocks of one ticket may leave at most four blocks' worth of requests, so a miner's twins cannot displace what any other ticket's block held.

A miner could still fill its own ticket's room with four twins, and bury someone's withdrawal in a fifth. So each account now has room too, which only money can buy: one nonce for each 294 sat, the smallest withdrawal, of its sealed balance and of the
deposits that the lost branch credited to it. That room holds withdrawals, and the account's requests before them. The table `chain/backed` lists those rows, and a node deletes them once the sealed chain shows that the money is gone. Without that, a miner could move one
coin from account to account and leave rows behind in each.

All accounts together have room for 100 blocks' worth. A request that finds it full displaces none.

The simulation's users now stop sending a withdrawal once they have seen it 12 deep, unless that host then loses its disk.

No node can make the sealed chain record a withdrawal whose owner signed a rival, whose account is not funded there, whose nonce follows that of a vote or an approval that has lapsed, or whose maximum fee stays too low, and none can keep a request through the loss of
every disk that held it. A request that only a miner's own block held is left to the mempool alone if that miner has first used up the ticket's room, and its account has none. None of these is ever reported at depth 12: see
[bug 9](09-depth-12-on-both-sides.md).

## No bounded store keeps them all

A miner with one ticket and one coin can sign any number of twins. In each it transfers the coin to a new account, which then withdraws it, and it buries each twin in turn. All those withdrawals are valid and were 12 deep, and each has a
signature that the node cannot make again. So a node whose disk is bounded must forget one, and the miner can afterwards have the transfer to just that account sealed. Nothing on either chain told that account from the others beforehand.
The only way out is never to follow such a twin, and then a miner could show nodes different twins, and keep them from agreeing on a block to seal. So the choice is between this case and [bug 24](24-forks-fill-the-disk.md), and a full disk stops the node for everyone.

A node therefore gave no room to an account that only an unsealed transfer has funded, or that has under 294 sat for each of its unsealed requests. A miner that holds 0.294 BTC and buries a hundred more full twins can take the others' room too.

## Cost

The store has a new table, and so version 2. A request that can never be recorded stays on disk for good, and each new block costs a read of up to 1,024 such rows.
A miner that can bury twins can also make a node store 100,000 requests, or 30 to 40 MB, and count them at each reorg that overflows a ticket's room.
A withdrawal that was thought lost can be paid much later, once its account is funded or the price falls. Its owner ends that by using or cancelling the nonce.

## Tests

`losing_forks::` in `crates/chain/tests/chain/` has the four cases, a second reorg, and a miner's floods. Those with `fifth_twin` in their names test the accounts' room. `a_miners_money_gives_it_no_room_…` and `however_rich_a_miner_is_…` measure the bounds. `losing_forks::` in `testing/sim/tests/network/` plays the restart and the long split on whole networks.

## Checked independently

We read the paging, the room of each ticket, and how a kept request meets a cancellation, a higher fee and a wallet's second run with the same reference, and found no way to lose or repeat a withdrawal there.

That check showed the miner's route, with `it_survives_a_restart_although_its_block_was_a_miners_fifth_twin`. The accounts' room answers it.

A later check found that room worse than the bug as it stood. It had no cap, so each BTC that a miner held bought 70 MB of every node's disk, to protect requests that nobody had been told were saved.
`however_rich_a_miner_is_…` failed, and the cap is its fix. With the cap the room is worth keeping, since it makes a free attack cost money and a hundred twins.

The cap was then read by someone else, and held. It refuses only requests for which their ticket had no room, and a request that a ticket's room takes leaves `chain/backed`, so nothing there can delete it.
At the cap an account may keep its later requests without an earlier one. They then wait until that one is sent again.

## Room for requests that no money backs

The proof above shows that some request must go once the room is full. We had drawn too much from it, and dropped such requests while the room was empty. Five twins were then enough to lose a withdrawal that an unsealed transfer had funded, or any transfer.

Every request that its ticket has no room for now enters the shared room. Money matters only when that is full. Requests without it then go first, oldest first, and one with money displaces no other such. The pass that deleted unbacked rows at every block is gone.

Our first version evicted by key, and told only the newest reorg's requests from the rest. Old rows with low keys then never left: an account that had spent its money kept ten rows where it should have had three. A node now remembers the order of arrival since its start.

`in_a_fifth_twin_it_survives_although_only_an_unsealed_transfer_funded_its_account` now passes, and so does `an_unbacked_withdrawal_outlasts_a_hundred_more_twins`. Three tests had demanded that unbacked requests be dropped at once. They now fill the room, and require the same bound and the same precedence of money.
`an_unbacked_withdrawal_outlasts_twins_that_fill_the_shared_room` is the case of the proof, and is expected to fail.

**Cost.** The bound on the disk is the same, but a miner no longer needs money to reach it, and its junk stays until something displaces it. A full room takes a few megabytes of memory, and a hundred blocks to offer to the mempool once. No format changed.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
