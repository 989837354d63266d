# Bug: a failed call to Basalt made a node deny a payment

## How it showed

An independent tester found it on real processes. A mined payment was announced at one follower. Another follower's Basalt server answered 503 to `gettxout`, and to nothing else.
That node said `not_found` to 17 of 30 calls, and gave an empty list for the account to all 30. All its peers were honest, and knew the payment.

## Cause

The client turned a failed lookup into "none is unspent". The node took its peer's batch for a lie, and dropped it until the peer sent it again.
A failed download of a block did the same, and so did a Basalt block that came during the lookup. An account's list never waited for a batch at all.

## Fix

- **Only Basalt's word refutes a peer.** The client reports a failed call as `Unanswered`. The node makes it again, as it does if the answer is as of another block.
- **Until that check ends, the node denies no deposit and lists none.** The peers' next batches wait behind this one, and could hold any payment.
- **An account's list and its stream also wait for a batch that names the account,** if a device or a listed peer sent it. That covers a lookup that hangs. After a false batch from such a peer, they do not wait for 30 seconds, or a liar could withhold a list for ever.

A liar must not be able to make a call fail each time. So the client does not ask for an output number that Core may refuse, and takes it as an answer if the server lacks a block.

The other calls were checked for the same fault. A failure to read a block, the mempool, witnesses or a stale block is tried again, and the answers that need it wait.
A failed lookup of an announcement or of a burial drops it, and it is sent again. That costs only time.

## Cost

A node whose lookups fail says `not_ready` to lists and to unknown transactions, once a peer has told it of a payment that it lacks. A Basalt block during a lookup does the same for about 200 ms. No format changed.

## A batch that comes a block early

We suspected this one from reading the fix, and then showed it in a test. A peer whose Basalt server was a block ahead told of a payment in that block. The node found no such output and dropped the batch.
It then read the block, and denied the payment until the peer sent the batch again, up to 3 s later.

A node now keeps each peer's last refuted batch, and checks it again whenever its tip changes. From that moment it does not deny the batch's payments. A liar gets one more check for each Basalt block, which it could have had by sending its batch again.
`a_batch_that_came_a_block_too_early_is_checked_again_before_its_payment_is_denied` failed before.

## A stranger's batch

An account's list could lack a payment during the check itself, if only strangers had told of it, or if a known peer had been wrong in the last 30 s. A peer that was a block ahead counts as wrong.
Until its check ends a true batch looks like a false one, and false ones cost nothing. If lists waited for them, any stranger could withhold any account's list.

So the list still does not wait for such a batch. But no node now [reports a payment before the devices have named it](29-wiped-node-denies-deposit.md#a-report-waits-for-the-devices), and a list does wait for what they name.
It can therefore lack only a payment that no client has been told of. `an_accounts_list_waits_for_the_check_of_a_strangers_batch` was the expected failure. It now asks once the stranger has reported the payment, while the lookup hangs.

## Tests

These are in `crates/replica/src/replica/tests/payments.rs`, and each fails without its part of the fix.

- `a_failed_lookup_refutes_no_payment`
- `nor_does_one_that_is_as_of_another_block`
- `an_accounts_list_waits_for_the_check_of_a_listed_peers_batch_unless_one_has_just_lied`

So does the client's `a_lookup_that_fails_is_told_apart_from_one_that_finds_nothing`. In the tester's case the node now says `not_ready` until the calls work again.

## Checked independently

On real processes, a follower's lookups were refused, dropped, left unanswered, cut short, and delayed by 3 and by 14 seconds. From half a second after the payment was announced elsewhere, the follower said `not_ready` until it could give the right answer.
The first case passes too. A peer that lies was not tried.

The second check of a refuted batch was read by someone who did not write it. A peer has one such batch at most, and it waits for the same pause as any other, so a liar gains nothing by it.
Runs with many reorgs and wipes left no node at `not_ready`, but none staged a peer that was a block ahead.
