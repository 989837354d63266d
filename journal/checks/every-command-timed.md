# Every wallet command and route, timed

We timed the wallet's commands and the public routes that only read, once on a small account and once on a large one. The small one had 3 withdrawals and 3 watched addresses, and the large one 30,000 and 20,000.
The build was a release of 4faedb80, with five devices, three producers and a follower that had the index and the default rate limit. The machine was overloaded, so these figures show gaps and no more. Each command ran once.

| Command, in seconds | Small | Large |
|---|---|---|
| `addresses` | 0.08 | 0.53 |
| `prepare` | 0.05 | 1.2 |
| `sign` | 0.02 | 1.9 |
| `submit` | 0.07 | **35.7** |
| `pay` of the same list, once it is recorded | 0.16 | **17.7** |
| `cancel-list`, too late | 0.11 | **17.6** |
| `withdraw` | 0.08 to 0.37 | 0.10 to 0.32 |
| `statement --csv` | 0.56 | 2.8 |
| `reclaim --scan` | 0.62 | 1.2 |
| `deposit --genesis` | 1.4 | 1.4 |
| `audit` | 3.1 | 6.6 |

`balance`, `status`, `payments`, `deposit`, `deposits`, `spenders`, `receipt` and `check-receipt` each took under 0.6 s at both sizes. Each route that answered took 1 to 34 ms, with pages of up to 1,000 entries.

## The gaps

A list whose rows are recorded goes at 1,700 rows a second. The rate limit allows 2,000, since 20 statuses count as one call. We left that price, because a status is read on the replica's thread, which also signs.
`submit` pays a like price for its batches, and also waits for blocks, since a node holds 8,000 requests of one signer. An exchange's own node has no limit on its operator's port.

Several small commands took just over 0.5 s when they followed each other, although their routes answer in 5 ms. That is two of the client's pauses for a rate limit. We believe that the cause is their pages of 1,000, but did not trace it.

## Not timed

The network had no snapshot yet, so `prove-balance` and `check-balance` failed. Our calls of `quote` were malformed. Six large reads met the rate limit. The accounts had no deposits, and we left out streams and the operators' commands.
