# A stream's last word on a deposit was final, with no customer

## How it showed

An independent test of deposits found it on real processes. After a burst, the node that had given out the addresses was down for a while. Another node's stream sent 62 deposits in one run, and 828 in another, as `saved` and final with a null customer. The entries later gained their customers, and the stream sent nothing.

## Cause

A deposit was final as soon as its credit was sealed, and a stream stops following a final deposit. It also did not count a new `customer` or `paid` as a change.

## Fix

A provisional entry is [never final](../whose-deposit.md), so the stream follows it until its sighting is sealed. A new customer, amount or address is an event.

## Cost

A stream keeps such a deposit in memory for longer.

## Tests

`a_stream_calls_no_deposit_final_before_it_names_the_customer_although_the_node_that_knew_it_is_lost` is in `crates/larkspur/tests/product/customers.rs`. The promise check now also holds a final entry's customer, payment and address against later answers.

The first case now passes on real processes.

As first written, the test opened its stream and left it unread while it made 4,000 payments. On a loaded machine the connection was reset, most likely because a node drops a reader that falls behind. The test now reads all the while, and connects again as a client must.

**It does not always fail without the fix.** It needs a forward that outruns the sightings. Its first version failed with the programs of 0.2.0 on a loaded machine, and the present one passed with them on a quieter one.
That a saved deposit stays provisional until its sighting is shown without timing by `the_signers_of_a_forward_name_its_customers_after_a_power_cut_and_the_loss_of_the_disk_that_knew_them`. `a_saved_deposit_is_asked_for_and_reported_until_its_sighting_has_named_its_customer` does so for what the stream keeps and sends. [One step between them](../checks/tests-that-were-changed.md#since-release-020) has no such test.
