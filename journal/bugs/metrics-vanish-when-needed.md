# Bug: the vault's metrics vanished when their alerts were needed

## How it showed

An independent test of the operator's tools killed three devices of five. With 893 blocks left to the deadline, no node served it, so `LarkspurDeadlineNear` could not fire. After a deep reorg had left the vault 40 BTC short, no node served either side of `LarkspurVaultShort`.

## Cause

`/metrics` used the check of readiness that guards a client's answers. A halted node fails that, and so does one that hears no devices. The rules had only ever been tried on series that were written for them.

## Fix

A node serves its books once it has reached Basalt's tip since its start, unless its peers show it to be behind. Those two conditions keep a syncing node from raising the alerts of the past. The day's withdrawals are always served.

We considered serving the books only while Basalt answers. But withdrawals are saved during an outage of Basalt, and `LarkspurOutflowHigh` divides by the vault. A node that is cut off still leaves out the election, because those rules take the highest rate, and a frozen one would hide the others.

The tests now scrape real nodes and give the series to `promtool`, for each alert in its own situation. An evaluator of our own would have tested our reading of PromQL instead.

## Cost

A node that has lost Basalt serves its last figures, which the rules [must leave out](frozen-books-raise-alerts.md). A node that starts without Basalt serves no books. The tests need `promtool`.

## Tests

`product/alerts.rs` has the situations, among them `the_deadline_and_the_outflow_are_still_watched_once_the_devices_are_gone` and `halted_nodes_show_that_an_undone_credit_has_left_the_vault_short`. The test of a cut-off node demanded that the vault be missing, and now demands that of the election.
