# The wallet's reminders used up its rate limit

An independent test of the wallet found it. After the wallet had shown 20 customers' addresses, `wallet deposits` failed with `rate_limited` in 4 of 10 runs, at the default limit.

## Cause

[Reminding the node](wallet-keeps-a-lost-address-to-itself.md) of an address costs 11 calls until its watch is sealed. We had counted one. Neither the reminders nor the read after them waited for the limit, so the read could fail, and a refused reminder was silently dropped.

## Fix

The reminders, that read and `announce` wait out `rate_limited`. We did not use the wallet's general retries, because those also wait a minute for a node that is not ready, and would do so for each address.

## Cost

By our count, `deposits` takes over a second more while 20 watches are unsealed.

## Test

`a_rate_limit_neither_drops_a_reminder_nor_fails_the_look_at_deposits` failed before the fix, with one of three reminders served. The script that found the bug passed in both runs after it.
