# A watch that was sealed over a week late missed its payments

## How it showed

A review of known limits listed the loss of a disk during an outage of seals. When we read the code for it, most of that was already safe: a block records the watch, and the later seal brings it to every node. But a test then showed that the payment was never found after an outage of 1,100 blocks.

## Cause

A node matched newly sealed watches against the last 1,008 blocks, counted from Basalt's tip. An outage lasts four weeks before the emergency path opens.

## Fix

The week now counts from the Basalt height of the sealed block. Each new block drops the tags of at most 16 old ones, so the seal that ends the outage leaves about ten hours for deriving and matching its watches.

We weighed having every node watch the addresses of unsealed blocks as its own. That would also forward such a payment during the outage. But strangers' free watches would fill each node's list in five days, and it would then refuse its own clients.

## Cost

During an outage a node keeps six bytes for each Taproot output on Basalt. The payment still waits for the seal, unless it is announced.

## Test

`a_payment_is_found_although_its_watch_waits_over_a_week_for_a_seal` failed without the fix.
