# Cancelled rows were paid once their zeros were lost

## How it showed

An independent test of the wallet cancelled `007` and `008`, and ran the list again as `7` and `8`. Both were paid, after the wallet had said that they never would be.

## Cause

The check for lost zeros wanted a twin with the same recipient and amount. A cancellation has neither.

## Fix

A cancellation of any other spelling stops the list, whether it is saved or waits. So does a twin that waits at the node, or that only this wallet's outbox still has. `submit` checks too.

## Cost

After `007` is cancelled, no list can use `7`.

## Tests

`a_row_that_waits_or_was_cancelled_is_not_paid_in_another_spelling` and `a_row_that_the_nodes_have_lost_is_not_paid_in_another_spelling`.
They fail without the fix. The run that first showed the bug is now right, with and without its trigger.

## The independent attack

Twins that waited, were held or were being cancelled all stopped a list, from a copy of the key with no outbox.
