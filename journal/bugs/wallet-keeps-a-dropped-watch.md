# The wallet treated a dropped watch as live

An independent test had a watch outbid, so that the nodes dropped it. The wallet then refused a payment without a reference, and advised a `resend` that could not work. After a rerun at the new price, it refused to cancel the new watch.
Cancelling the old one then said that the new one was spared, and cancelled it. A rerun of the second of two outbid watches waited behind the first one's nonce. No money was lost.

## Cause

The outbox kept the dropped watch as a lost request, and so as a rival for its nonce. And `cancel` took any request like the cancelled one to have another nonce.

## Fix

A watch that the node lacks, and that offers less than the price, has a fate of its own and claims no nonce. The price is read before the status, since a watch's own purchase can raise it.
A rerun takes the account's next nonce if that is lower, buys for the present set after a handover, and does not displace a payment that has taken the nonce. `cancel` says when it takes back both versions.

## Cost

One call for each open watch. A reorg can lower the price again, so the wallet never calls such a watch dead.

## Tests

`a_watch_that_was_outbid_and_dropped_holds_up_no_payment` was expected to fail, and now passes. The four tests after it in `product/fates.rs` are new.
