# A run of the wallet that another overtook paid a second time

## How it showed

An independent tester found it on real processes. A run of `wallet withdraw`, with no reference or nonce, was suspended or waited for a node. Its owner ran the same command again, and that run showed the payment as saved.
The first run then went on and made a second withdrawal, with no warning. A node that was paused for one second was enough. `wallet transfer` did the same. That breaks promise 29.

## Cause

The command means a new payment once the wallet has shown the last one as saved. It looked that up when its node had answered, and not when its owner had started it.

## Fix

The wallet lists its outbox before it calls any node. Only a request that was closed by then lets the command make another. It goes on with one that has been closed since, and shows it.

## Cost

Each command reads the names of the outbox's files.

## Tests

`a_run_that_is_overtaken_by_another_does_not_pay_again`, in `crates/larkspur/tests/product/reruns.rs`, fails without the fix.

## Checked independently

A tester wrote the first cases anew, and ran them on real processes. `withdraw`, `withdraw all` and `transfer` each paid once, whether the slow run was suspended, waited for a paused node, or waited for an earlier request's seal.

A run with a `--reference` was still overtaken. Another run made the request, its owner cancelled it, and the slow run then paid the reference under the next nonce. No node could warn it, since a cancellation names no reference.
Now [no run pays a cancelled reference](reruns-after-a-cancellation.md) unless its owner names a later nonce, and `nor_does_it_pay_a_reference_that_was_cancelled_meanwhile` holds this case.
A wallet that has neither signed nor cancelled the request cannot learn of that. It then pays the reference once.
