# The wallet's advice to announce a payment left out its customer

## How it showed

An independent test of the clients ran `wallet deposit --customer 7`, wiped the node, paid, and ran the `announce` command that the wallet had advised. That said that there was no such payment.
The same test read that `addresses --without-node` could take an old signer set.

## Cause

The advice was a fixed text. And an address that was noted already was not noted again, so the last entry could stay that of an older set.

## Fix

The advice includes `--customer`. An address is noted again if the last entry is of another set.

## Cost

None.

## Tests

`the_advice_to_announce_a_payment_names_its_customer` in `product/customers.rs` fails with release 0.2.0's programs, and passes now. `the_last_entry_is_of_the_set_that_was_shown_last` in `wallet/address_book.rs` shows the second fix.
