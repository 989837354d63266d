# A spender's limit was not what its owner was shown

## How it showed

An independent test of the wallet submitted an old appointment again, to lower a limit from 50 BTC to 1. The wallet printed "saved" and "1 BTC", and the spender took 20.
It also had the preparing machine add one to an appointment's nonce and keep the signed file, which later undid a lower limit.

## Cause

The wallet reported the request and never read the spender's state. `sign` did not show the nonce, and an appointment never expires.

## Fix

Any report of a recorded appointment reads the spender, and fails if the limit differs or the key is revoked.
`sign` shows the nonce, and keeps the appointments that it has signed. It refuses a nonce that skips one, and the same appointment under the next nonce, unless `--nonce` confirms it.
It warns if an appointment that it signed earlier has a later nonce. To refuse then would only keep the higher limit in force.

## Cost

The first appointment that a machine signs has nothing to be compared with, so its nonce is only shown. An expiry would close that, but needs new rules.

## Tests

`an_appointment_that_no_longer_holds_is_not_reported_as_the_limit` and `the_cold_key_signs_no_appointment_that_could_be_kept_for_later`.
