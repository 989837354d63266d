# A burst of deposits had a stranger's lookups refused

## How it showed

[One run on starved cores](../customer-numbers.md) refused 9 of 4,711 lookups, one for 34 s. The benchmark kept no reasons.

## What we ran

We paid 20,000 deposits on ten nodes of a test build, listed a stranger's deposits at a follower all the while, and kept each refusal's message.

| Cores | Lookups | Refusals | Slowest |
|---|---|---|---|
| 16, shared with other work | 1,563 | 17, all of one lookup, while the node was catching up with its peers | 3.6 s |
| 1 | 206 | 10 while it was catching up, 7 with no word from the devices, and 2 while it was behind Basalt | 24.8 s |

The run on one core had not credited all deposits when it ended.

## Cause

Every refusal came from the checks of readiness, and none from the sightings. The longest waits were roll calls that did not finish. Such a node must say `not_ready`, so we changed nothing. The first run's records are gone, so the match is by its symptoms.
