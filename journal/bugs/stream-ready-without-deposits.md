# A stream said that it was ready, and sent no deposit

## How it showed

In an independent run of [the promise check](../checks/promise-check.md#seed-9413-at-96155800) on a starved machine, a stream said `ready` for 7.5 s and sent none of an account's 53 saved deposits.
Our own run did not repeat that. We found this cause by reading, and cannot prove that it was that run's.

## Cause

When a page of deposits was refused, the stream sent the node's status to say why. But a ready node can be unsure of one account's deposits. The reader then saw a healthy stream of an account that had none.

## Fix

Such a stream's status says `catching_up`, with the refusal as its `reason`. The node's own status follows the next page that can be read.
Withholding the status would have left an earlier `ready` as the last word. Ending the stream would have stopped its withdrawals' events too.

## Test

`a_node_that_cannot_find_a_saved_deposit_refuses_to_list_those_of_that_account_alone` now opens that account's stream too. On the programs of 96155800 it fails, with `ready`.

## Cost

Until the deposits can be read, that stream gets up to four statuses a second, as it did before. No format changed.
