# Two commands in one wallet spent the same money

## How it showed

An independent test of the wallet started two withdrawals 0.2 to 0.5 s apart, at a node 40 ms away. In 3 of 20 tries both succeeded, and a held payment lost its money.

## Cause

The second command read the balance while the first had filed its request but not yet sent it. The request was then no newcomer to the outbox, and by the next look it was neither held nor lost. So nothing counted it.

## Fix

If the outbox has another open payment, the wallet reads the balance again after it has looked those up, and takes the lower one. It does not always do so, because two runs of one list would then count each other's rows.

## Cost

One more call. A request that arrives at just that moment counts twice, which can refuse a payment that a rerun then makes.

## Tests

`a_request_that_was_filed_but_not_yet_sent_when_the_balance_was_read_keeps_its_money`, in `crates/larkspur/tests/product/fates.rs`.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
