# The wallet said that nothing was sent, although Basalt had taken the reclaim

## How it showed

An independent tester found it on real processes. A proxy passed the wallet's reclaim on to Basalt and dropped the answer. `wallet reclaim` failed with "Nothing was sent", while the reclaim lay in Basalt's mempool.
A user who believed that, and ran the command again with another address, had already paid the first.

## Cause

The wallet took every error of a broadcast for a refusal.

## Fix

Only Basalt's own refusal counts as one. After any other error the wallet fails, names the transaction that may have been sent, and tells the user to run the same command again.

An independent tester broke that: if the market had fallen, the second run could not replace the first reclaim, and again said that nothing was sent. After a refusal the wallet now asks the mempool what spends the payment, and names it.
It also looks up all payments before it sends any reclaim, so that a failed lookup cannot hide one that was sent.
A third check found that it did not ask the mempool when the fee had become too high, and hid that it got no answer. Both are mended.

## Cost

None.

## Tests

`a_reclaim_whose_answer_is_lost_is_not_called_unsent`, in `crates/larkspur/tests/product/deposit_answers.rs`, failed before the fix, and its second run failed before the repair.

## Checked independently

The first case passed on real processes, and so did an answer that was cut in half. A second run named the reclaim if the market had stayed or risen. The check found the two cases that are described above, and did not try their repair.

The repair was attacked on real processes. After a fall of the market the wallet names the earlier reclaim, with and without a node. Two other cases made it say that nothing was sent while that reclaim waited in the mempool:
the market had risen until the payment could not pay the fee, or the question to the mempool failed. No money was lost. With the mend, the wallet names the reclaim in the first case, and says in the second that Basalt did not answer. By reading, the changed test keeps its assertions and adds two.
