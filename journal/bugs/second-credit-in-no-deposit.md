# A second credit was in no entry, and hid a new deposit from the statement

## How it showed

Our own documents warned of the first half, and an independent test showed it on real processes. A deep reorg undid a deposit of 1 BTC, another deposit repaid its advance, and Basalt then mined the first again. The account gained that 1 BTC once more, and neither its deposits nor its feed said so.

An independent test of the clients found the second half. The undone payment shared its new forward with another customer's. The statement showed the whole credit as one line, with no customer.

## Cause

The feed passed over every second credit. The statement split a credit only if the feed's entries added up to it, and they could not.

## Fix

A second credit that adds to the balance has an entry of the kind `repeated`, with no customer. So the feed adds up to what the account gained. One that only repays its advance has none, since that is the usual case and changes nothing. The statement gives such a part a line of its own, beside the lines of the other deposits.

We did not list it as `saved` again. A client that keeps `txid` and `vout` unique would drop it, and one that does not would pay its customer twice.

## Cost

The feed has a third kind. A client that decodes kinds strictly, as the wallet of 0.2.0 does, fails on a page with one. The upgrade adds such entries for past reorgs, behind a client's cursor.

## Tests

`the_feed_lists_what_a_second_credit_adds_once_others_have_repaid_the_advance`, in `crates/cosign/tests/custody/attribution.rs`, failed without the fix. The seeded trials check that the feed adds up to the balance. `a_new_deposit_has_its_own_line_although_it_shares_its_credit_with_one_that_was_mined_again` is beside the statement's code, and fails without the line for the rest.

The first cases now pass on real processes.
