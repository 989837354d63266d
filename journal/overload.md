# More requests than a machine can check

Every node checks the signature of every request, on the thread that also votes. Honest users can send more than that thread can check,
and the network then did not just fall behind: seals went round after round, and nodes lost their readiness.

    taskset -c 0-3 larkspur bench capacity --nodes 8 --keys 200 --accounts 5000 --outputs 1000 --load 20

This offers up to 1,400 withdrawals a second to 23 nodes on four cores, and fewer when blocks are slow, since the clients follow the height.
The same load was the ceiling of [eight cores](capacity.md).

## Why it collapsed

- **A step had no useful bound.** The replica took 32 gossip messages of up to 1,000 requests and 16 calls of 64 before it sent anything.
  Votes and statuses waited behind up to 33,000 signatures, and a round's timeout or a peer's word expired meanwhile.
- **Requests and votes shared a peer's budget.** A device that relayed requests faster than the budget refilled was ignored altogether.
  We found this by reading, and a test reproduces it. We did not measure its share.
- **Nothing told clients to wait.** `busy` came only from a full pool. Clients timed out and sent the same requests to another node.
- **Lateness fed itself.** Once payouts were late, 45% of all CPU went to building them again, for each proposal and each retry. Only 20%
  went to requests' signatures, which we had expected to be nearly all of it.

## What we did

A message holds at most 64 requests. Those from clients, gossip and peers' offers wait in one queue of the inbox, and a step takes one entry
from it. Once the oldest entry has waited 200 ms the queue takes no more: a client gets `busy`, and a peer's message is dropped unread. A
waiting time needs no figure for the machine's speed, and it follows whatever else the node has to do. A peer's requests are also dropped once it
has used a quarter of its budget.

Nothing is lost. A client sends the same signed request again, and the node that took a request keeps offering it to its peers.

One run each, on cores that other work also used. The first was stopped after 200 s.

| | Before | After |
|---|---|---|
| Withdrawals paid, of 49,943 | 20,641 in 200 s | all, in about 130 s |
| Seals | 16 | 126 |
| Most blocks from the seal to the tip (11 at best) | 81 | 24 |
| Payouts mined | 4 | 14 |
| Polls that found a node ready | 67.3% | 99.8% |
| Changes to a state that is not ready, in all logs | 284 | 0 |
| `busy` answers | 0 | 368,782 |
| Signing wait, median and p99 | 27 s, 43 s | 2.4 s, 5.9 s |
| Blocks that lost a fork | 42% | 26% |

A later run at 6ba7b3d, on a quieter machine and with a newer coordinator, had 161 seals, every poll ready, and a p99 signing wait of 4.3 s.

## What remains

- A block's requests must be checked whatever the load, and a node that dropped them from gossip checks them then. Blocks are therefore slow to
  travel, which at 100× speed means many forks. At real speed a full block every 30 s is no load.
- The queue does not tell withdrawals from transfers, or clients from peers. Whoever fills it makes everyone retry. We considered closing it to
  clients sooner than to peers, which would waste less work, but a few strangers could then keep a node's API closed for good.
