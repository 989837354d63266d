# The dashboard's account page and search

## The problem

An account's page listed only what was saved, with no date, fee or direction, and a phone showed three of its columns. A payment that was held up, which is when a customer looks, was on no page.
A transfer's page said only that it was not a withdrawal. Search answered "Not found" to a mistyped address, and showed an empty page while it waited for a roll call.

## Decisions

- **Columns fold, and none is hidden.** Below 1,100 px a row has two cells of several lines each. The first try folded at the other tables' 560 px, and overflowed by 323 px at a width of 600.
- **A transfer's page needed no new route.** Its block's summary has its terms, and the index has its fee. Until it is recorded only its account leads to it, so the link from the account's page carries the account.
- **A credit's row leads through the feed.** One credit merges all of an account's payments in a forward. The page shows the deposit if there is one, and otherwise lists them. Splitting each row, as the statement does, would read the feed once a second for every open page.
- **A deposit address needed one route,** `/deposit-addresses/{address}`, since only a node's watches say whose it is. Blocks publish every watch, so the route reveals nothing that stays private. Its deposits are picked from its account's list,
  200 at a time. An index by address would serve a large exchange better, and is not built.
- **The node judges typos.** The page has no bech32 code. It calls text mistyped if nothing matches and the node has refused its checksum, or if it is within two characters of being hex and nearly as long as an id.
