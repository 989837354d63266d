# Refused lookups stalled every list

In an independent test of the API, three addresses kept asking about a transaction with 2,200 deposits. Most calls got `rate_limited`, and another client's page of one item waited 7.6 s.

## Cause

The node built the answer, and then refused it if the client could not afford it. A refusal charges nothing, so the work cost one call, while it held one of the 16 places of the long answers.

## Fix

The client owes for every deposit found, in the step that finds it, so hanging up does not help either. The same holds for a transaction in the mempool, for an announcement, and for the lookup of pending reclaims.

## Cost

A lookup of over 2,000 deposits uses more than a second of the default quota.

## Test

`a_lookup_of_more_deposits_than_its_client_can_afford_is_answered_and_then_owed_for`.
