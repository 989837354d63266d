# A list that outlasted the rate limit was never read

## How it showed

An independent test of the clients suspected it from reading. We reproduced it with a server that refuses the call after each page. By the limits, a real node does so after at least 16 pages of 100 committees, or sooner if the client's address has other callers.

## Cause

`committees` and `account_deposits` read all pages in one call, and lost them at the first `rate_limited`. Their callers retried, and spent their quota on the same first pages.

## Fix

Both wait out the rate limit for each page after the first, for up to a minute. A refusal of the first page still goes to the caller at once.

## Cost

Those two calls can take longer than the client's timeout.

## Tests

We saw `a_list_is_read_to_its_end_although_it_has_more_pages_than_the_rate_limit_allows_at_once` fail without the fix.
