# The dashboard mixed up the deposits of one forward

A review of the dashboard found three faults.

- An account's history gave every deposit of one forward the first one's txid and the sum of all their fees. Five fees of 1,415 sat each read 7,075.
- A saved deposit's page showed its forward's block under the payment's txid.
- A key's page did not say that its signer was paused or missing.

## Cause

The first two pages were written when one credit stood for all of an account's payments in a forward, and an entry had its payment's height. The third never read the signers' states.

## Fix

A credit that names its payment is matched with the feed by that. The height is labelled as the forward's. A key's page has the same state as the list of members, with its reason.

## Tests

`each_deposit_of_one_forward_has_its_own_txid_and_fee_as_in_the_statement` holds the page in Chromium against the wallet's statement. `a_full_election_shows_who_would_win_who_would_not_and_who_has_won_in_plain_words` draws a paused and a missing signer.
