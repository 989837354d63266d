# Three commands went wrong when they were run again after a cancellation

## How it showed

An independent tester found the first two on real processes, and the third by reading.

1. `wallet withdraw --reference` paid a reference that the same wallet had cancelled, with no notice.
2. A restored wallet could cancel a request once, but could not run that `cancel` again to learn the outcome.
3. `examples/exchange.py` raised `Cancelled` for a reference that had since been paid under a later nonce.

## Cause

1. The wallet asked only the node for the reference, and a node forgets a cancelled request.
2. The wallet did not keep the request that it had fetched, and the cancellation took its place at the node.
3. The example's stored row won over the node's answer.

## Fix

1. The outbox also files the newest request under its reference. If a saved cancellation has its nonce, the command fails, and says that `--nonce` with the account's next number pays it on purpose.
2. `cancel` keeps the request first.
3. If the stored nonce was cancelled and the node has another request with that reference, the example goes on with that one.

## Cost

The outbox has one more file for each reference. A wallet that has neither signed nor cancelled the request still pays the reference, since no block names it.

## Tests

These tests in `crates/larkspur/tests/product/reruns.rs` fail without the fix, and the tester's cases now hold:

- `a_reference_that_was_cancelled_is_paid_only_if_the_owner_names_a_later_nonce`
- `a_restored_wallet_can_run_its_cancellation_again`
- `the_python_example_does_not_call_a_reference_cancelled_that_was_paid_after_all`

## Checked independently

On real processes, a withdrawal under a reference was cancelled from the same wallet or from another, and then run again at eight nodes at once. Every run failed as cancelled, also for `withdraw all`. So did the runs after a second cancellation.
Eight runs from two wallets with two later nonces then made one payment.

The third fix had a fault. The example deleted its row before it went on with the later request. If that was cancelled too just then, nothing recalled either cancellation, and the example paid the reference.
It now moves the row to the later request. `the_python_example_does_not_pay_a_reference_whose_second_request_was_cancelled_too` fails without that.

A cancellation names only a nonce. So the wallet also calls a reference cancelled if it was refused, say for the balance, and another request then took that nonce and was cancelled. That pays nothing, a node says the same of the refused request, and `--nonce` pays it.

`nor_does_it_pay_a_reference_that_was_cancelled_meanwhile` used to require that a later run pay the reference, which the new rule forbids. It now also requires that a later run fail as cancelled, and that the slow run has failed for that reason. It fails without the rule.

Another tester then found [two more cases](reference-paid-during-a-call.md) of the third fault.
