# An address was called good while no quorum signed, and its payment was never credited

## How it showed

An independent test of known limits showed it on real processes. With its seal 156 blocks behind, a node gave out an address with the full `good_for_seconds`. The quorum returned 870 Basalt blocks after the payment, which ended `too_old`, while a later one was saved.

## Cause

The pool, the list of waiting payments and the status each dropped a payment after 864 blocks, whatever had held it up. A dear market had the same effect. `good_for_seconds` counted epochs, and did not ask whether anybody was signing.

## Fix

A payment is forwarded for as long as its set forwards, [apart from younger ones](../aged-deposits.md). The upgrade reopens the payments that an earlier release had closed.
`good_for_seconds` is 0 once seals are 120 blocks late, and the wallet then says that a payment may have to be reclaimed. A shorter stall, such as a restart, changes nothing.
The simulation's judge and the lab now demand the forward of a payment of any age.

## Cost

While aged payments wait, a young one can wait one block more, and the largest aged one may pay for a forward of its own. No format changes.

## Tests

`crates/cosign/tests/custody/aged_deposits.rs` has the outage, which was expected to fail before, a dear market, two kinds of reclaim and the upgrade.
`an_address_is_good_for_no_time_once_seals_have_stopped_for_an_hour` runs real processes.

The older test of an old deposit demanded that it stay unforwarded after the market had fallen, which was this bug. It now keeps the market high, offers the deposit young company, and makes the same demands of the reclaim.

The first case now passes. So does a copy that pays although the figure is 0, waits 1,100 blocks, and demands the forward.

## Checked independently

An attack on real processes found that the figure stayed nearly full while the members were down. They are the producers, so the 120 blocks never came. The age of the sealed block now counts too, which also gives 0 while the chain's time lags by an hour.
`an_address_is_good_for_no_time_once_the_members_have_been_down_for_an_hour` stages it.

The control of an independent case about `wallet redeposit` now fails, because nodes forward its aged payment once fees fall, which leaves the wallet nothing to move. A copy demands that the payment is saved instead, and passes.
A second reader found the copy as strict with its trigger, but weaker without, since a wallet that never redeposits would pass. The product's tests in `reclaims.rs` and `customers.rs` cover that. The wallet's advice in that case still speaks of 864 blocks, which may be out of date.
