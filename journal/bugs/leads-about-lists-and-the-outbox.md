# Five leads about lists and the outbox

## How they showed

An independent test of the wallet listed them as leads that it had no time for. Each repeated in a test of ours.

| Fault | Cause | Fix |
|---|---|---|
| `payments` did not show a request that the node had lost, although it kept its money. | It read only the node. | It also lists the outbox's open requests that the node lacks. They go to standard error, since the JSON has the API's format. |
| A revoked key's lost request kept its money from the key that took over its file. | Only expiry or a rival ended a lost request. | A saved revocation ends it too. |
| A title that named the paying account stopped a list. | Any account above the header was taken for a payment. | Only a line that also has a number in a cell of its own is. |
| `5.0E-4` and the first name `Aud` stopped a list. | The first was taken for a rounded figure, and the second for a currency. | Spreadsheets pad the exponent, and Java does not. A column of names is not searched for units. |
| A reference with a semicolon could shift its row of a statement. | The CSV writer quotes only for commas. | Such a row is quoted. |

## A slip of our own

The first version of [the one road](../one-road-to-a-signature.md) let a rerun with a lower `--max-fee` print that as the most that it could cost. The earlier signature stays valid, so a single payment again keeps the higher limit.

## Tests

`the_list_of_payments_shows_one_that_only_the_outbox_has`, `a_revoked_keys_request_keeps_no_money_from_the_key_that_takes_its_file`,
`a_title_may_name_the_account_and_a_person_may_be_called_like_a_currency`, `a_small_amount_may_have_an_exponent`, `a_semicolon_begins_no_new_cell` and
`a_rerun_promises_no_lower_limit_than_a_signature_that_is_still_valid_allows`.
