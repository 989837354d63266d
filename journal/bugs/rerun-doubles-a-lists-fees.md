# Each rerun of a long list doubled its fees

## How it showed

An independent test of the wallet ran a list of 45,000 rows six times, as the guide says to after a failure. 32,021 rows cost 0.755 BTC, against 0.062 at the market.
Some paid 64 times the market's fee, without `--allow-high-fee`. The same test found that the rerun of a paid withdrawal failed with "Nothing was signed" once fees had risen.

## Cause

The default limit was twice the present fee, which the last run had driven up. The guard judged the present fee and not the limit, and judged it even for a payment that was made.

## Fix

The default [follows the market](../fee-limits-follow-the-market.md), and is capped by what an earlier signature offered. Consent is for the limit. A row that is signed already is refused for its fee only if this run raises it.

## Cost

A script that gives a generous `--max-fee` above 10,000 sat now needs `--allow-high-fee`. A payment that is held after the market has risen needs `--max-fee` or `reprice`, where a plain rerun used to do.

## Tests

`no_default_of_the_wallet_follows_a_price_that_its_own_list_has_raised`, `a_rerun_on_any_machine_offers_more_only_if_it_is_told_to`, `a_high_limit_needs_consent_although_the_present_fee_is_low` and
`the_rerun_of_a_payment_that_is_made_shows_it_although_its_fee_would_now_be_refused`.
