# `wallet withdraw all` succeeded with a withdrawal of part of the balance

## How it showed

An independent tester found it on real processes. One machine withdrew a tenth of the balance under nonce 0. Another ran `wallet withdraw all --nonce 0` to the same address, and succeeded with that request. A script would have taken the account for empty.
While fixing that, we found that `withdraw all --reference R` did the same with any earlier withdrawal to that address under `R`, on one machine too.

## Cause

`withdraw all` must find its earlier run although the balance has changed, so it ignored the amount. Nothing in a request said that it had been meant for the whole balance.

## Fix

The wallet marks such a request in its signature. It gives BIP 340 fixed auxiliary data, where every other request has none. Signing is deterministic, so any wallet with the key can sign the request again and compare.
Nobody else can make or remove the mark. A repriced request keeps it. The command goes on with a request that it finds under its nonce or reference only if that has the mark.

## Cost

No format changed, and nodes do not read the mark. A request that an earlier wallet made for `all`, or that another client has repriced, lacks it. The command then fails on another machine where it used to succeed, and pays nothing.

## Tests

All are in `crates/larkspur/tests/product/reruns.rs`.

- `but_another_wallets_withdrawal_of_a_named_amount_under_that_nonce_is_not` was the expected failure, and passes as it stood.
- `a_reference_is_paid_once_on_any_machine_and_at_a_node_without_the_index` required the wrong answer: that `all` succeed with a withdrawal of 1 BTC. It now requires a refusal that names that withdrawal, and still that only one request is made.
- Two new tests show that a true earlier run is still found, under a reference and after repricing.

## Checked independently

A tester ran the first cases again on real processes. Under a nonce and under a reference, on the same machine and on another, `all` failed after a withdrawal of a named amount. It still found a true earlier run after the balance had changed.
The changed test is as strict as before: it requires one request in all, and the same id for the same amount.

One case was left. The wallet ignored an unmarked request under its nonce, and signed the present balance. If that gave the same amount, it was the same request, and the command succeeded with 0.6 BTC still in the account.
It now fails as soon as it finds such a request, with the code `other` where it mostly said `nonce_used`. `nor_is_it_if_the_account_holds_just_that_much_again` fails without that, and the case now ends in a refusal.

A second tester read that repair, and ran `all --nonce` on real processes from two wallets. It failed under the nonce of a named amount, and found its own request after the balance had changed.
