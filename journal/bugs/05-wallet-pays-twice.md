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
files and among all of the account's requests. It goes on with one that is stuck, or for which the owner now offers more. Otherwise it fails and names the request, because
silently showing the old payment would mislead someone who wanted a second. `withdraw all` is filed without its amount.

At first the wallet searched only the last 960 nonces, knew of `withdraw all` only from its files, and signed under whatever nonce its node offered. Three rules have replaced that.

- Every node keeps the table `chain/terms`, which finds a request without a reference by what it asks for, and a withdrawal also by its recipient alone. So the search has no age limit.
- `withdraw all` fails and names any withdrawal to the same address that this wallet has neither made nor shown as ended, since a request does not say that it was for `all`.
- A payment takes the account's first unsaved nonce, which a run that this node has not seen would have taken too. The argument for references then holds without one too.

At first a wallet could go beyond that nonce while it was its account's only signer. One machine could then queue the payment under nonce n + 1, and another, whose node had seen neither that nor nonce n, sign it under n. The chain recorded both.
The second machine saw just what it would if nothing had been sent, so only the first could prevent it. Paying twice is worse than waiting, and the exception is gone. The command now waits for the seal, and says why.
It fails instead only if the earlier request is held up or missing, since that wait may never end. An explicit `--nonce` still queues.

`resend`, `reprice` and `cancel` fetch a request that the outbox lacks from the node, and check its signature.

## Cost

- An account can make one payment through the wallet for each twelve blocks, about six minutes, and none while an earlier request is held up or seals have stopped. That does not limit a payment with `--nonce` and no reference, or an exchange that hands out nonces from its own database.
- Two different commands that wait at once can take the same nonce. Only one is paid, and the other must be run again.
- A second, identical payment without a reference needs the first to have been shown as saved.
- The store is version 2, with one more row for each reference. Each command makes up to three more calls.
- The store is now version 3, with two more rows for each withdrawal without a reference, and one for any other request without one.
- `withdraw all` makes one call for each withdrawal to that address since its last run, and a restored wallet needs a reference for it, or must first look each of them up.

## Tests

In `product/reruns.rs`, these failed before the fix: `a_withdrawal_that_came_to_wait_…`, `withdrawing_all_is_one_withdrawal_…`, `a_waiting_withdrawal_that_is_run_again_…`,
`a_withdrawal_whose_end_the_wallet_has_not_shown_…`, `a_reference_is_paid_once_…`, `a_reference_is_not_signed_while_…` and `a_restored_wallet_reprices_…`.
The chain's `a_reference_finds_the_accounts_first_request_…` follows the new table through reorgs.

For the three later rules there are `withdrawing_all_is_one_withdrawal_although_a_deposit_arrives_and_a_restored_wallet_…`, `withdrawing_all_names_another_wallets_…`, `a_restored_wallet_recognizes_…`,
`a_restored_wallet_does_not_sign_behind_…` and the chain's `terms_find_…`. `a_restored_wallet_does_not_repeat_an_unseen_withdrawal_that_was_queued_behind_another` and `a_payment_says_that_it_waits_…` failed while the exception stood.

One older test expected a paid reference to be paid again. It now expects the first payment.

## Checked independently

The rule for references was read against lost requests, forks, `--nonce`, `withdraw all`, cancellations and two commands at once, and no way to a second payment was found. The older test that expected a paid
reference to be paid again asked for the very thing that must not happen, so its change is right.

Without a reference, a restored wallet was shown to repeat `withdraw all` after a deposit. The three later rules answer that. They were then read against cancelled, repriced and dead requests of another machine, stale nodes and reorgs, and only the queued payment was found to be paid twice.
Its test used to sign the queued request by hand, which no wallet could have made pass. It now has the first wallet run the command, and sends whatever that signed. Its assertion is unchanged.
One older test queued a second withdrawal behind one that was held up, and now gives `--nonce` for that.

The removal of the exception was checked later. We read it against two commands that wait at once, dead and unfinished requests, and `withdraw all`, and found no second payment. Both changed tests are right and as strict: the first sends
everything that the first wallet signed, and the second asserts what it did about the same two nonces. The wait itself broke in two ways, and both are fixed.

- One answer of `not_ready` ended the command, even after minutes of waiting. It now tries for a minute, as other commands do (`a_payment_waits_for_a_node_that_is_not_ready_…`).
- A reference with a `--nonce` beyond the next one waited for ever, for a request that nobody had made. It now fails, unless `--wait` is given (`a_reference_does_not_wait_unasked_…`).
With it, `scripts/promises --seed 3713 --acts restored_wallet`, which had shown the restored wallet's second payments, broke no promise on a release build.

The chain's test `a_reference_finds_the_accounts_first_request_…` was seen to fail when references were not stored, when a reorg did not remove them, and when a later request replaced the first.
