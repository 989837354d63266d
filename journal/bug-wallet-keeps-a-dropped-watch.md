# The wallet treats a dropped watch as live

An independent test had a watch outbid, so that the nodes dropped it. The wallet then refused a payment without a reference, and advised a `resend` that cannot work. After a rerun at the new price, it refused to cancel the new watch. Cancelling the old one then said that the new one was spared, and cancelled it. No money was lost.

By reading, the outbox keeps the dropped watch as a lost request, and so as a rival for its nonce. The wallet would have to compare its fee with the present price to know that it is dead. We have not tried that.

The bug is open. `a_watch_that_was_outbid_and_dropped_holds_up_no_payment` is expected to fail.
