# Bug 5: the wallet paid twice when it was run again

## How it showed

The help says that running `wallet withdraw` again never makes a second withdrawal. It did, in these cases, each reproduced on real processes:

- The first request came to wait and was then recorded, and its owner ran the command again with a higher `--max-fee`.
- `withdraw all` was interrupted, and a deposit arrived before the second run.
- The command was run again by a wallet that was restored from its words, even with the same `--reference`. That wallet could not cancel or reprice either.

## Cause

The wallet took a command to be over once a node had accepted its request, although the request could still come to wait. It filed `withdraw all` under
the amount, which follows the balance. And it knew of earlier runs only from its own files, while a node without the index could not find a reference.

## Fix

**With a reference the wallet needs no file.** Every node now keeps a table from an account and a reference to the first request that had it, and
`GET /accounts/{key}/request` reads that table and the mempool. Asking is not enough, though. Another machine may have signed the reference under a lower
nonce that this node has not seen, or that is on the other side of a fork. So the wallet signs a reference only under the account's first nonce that is not saved.
Suppose that two requests with one reference were recorded under the nonces n and m, with n < m. When m was signed, n was saved and the node had said that no
saved request had the reference, which is a contradiction.

We weighed making references unique by a rule of the chain. That would put every reference into each node's consensus state for ever, and a duplicate would hold up its
account until it was cancelled.

**Without a reference,** a request stays open until this wallet has shown it as saved or dead. The wallet looks for an open request with the same terms in its
files and among the account's last 960 nonces. It goes on with one that is stuck, or for which the owner now offers more. Otherwise it fails and names the request, because
silently showing the old payment would mislead someone who wanted a second. `withdraw all` is filed without its amount.

`resend`, `reprice` and `cancel` fetch a request that the outbox lacks from the node, and check its signature.

## Cost

- An account can make one referenced payment through the wallet for each twelve blocks, about six minutes, and none while an earlier request waits. An exchange that hands out nonces from its own database has no such limit.
- A second, identical payment without a reference needs the first to have been shown as saved.
- The store is version 2, with one more row for each reference. Each command makes up to three more calls.
- A restored wallet cannot recognize a request without a reference that is over 960 requests old, or an earlier `withdraw all`. The second run of that takes only what has arrived since.

## Tests

In `product/reruns.rs`, these failed before the fix: `a_withdrawal_that_came_to_wait_…`, `withdrawing_all_is_one_withdrawal_…`, `a_waiting_withdrawal_that_is_run_again_…`,
`a_withdrawal_whose_end_the_wallet_has_not_shown_…`, `a_reference_is_paid_once_…`, `a_reference_is_not_signed_while_…` and `a_restored_wallet_reprices_…`.
The chain's `a_reference_finds_the_accounts_first_request_…` follows the new table through reorgs.

One older test expected a paid reference to be paid again. It now expects the first payment.

## Checked independently

The rule for references was read against lost requests, forks, `--nonce`, `withdraw all`, cancellations and two commands at once, and no way to a second payment was found. The older test that expected a paid
reference to be paid again asked for the very thing that must not happen, so its change is right.

Without a reference, the last of the costs above was reproduced: a restored wallet repeats `withdraw all` after a deposit. It is now an expected failure and a known issue. A wallet that has no files cannot tell that run from a
second, intended one, since the two give the same command to the same chain.
