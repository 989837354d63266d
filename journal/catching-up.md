# Catching up: when may a node speak?

A node with an old or empty disk must catch up before it votes, signs or answers. It cannot know that it has: the newest block
may be one that nobody near it has seen. So readiness is a judgement from what peers say, and peers lag, hang and lie. The rules
are in `crates/replica/src/sync/quorum.rs`. All times below are simulated ones unless they say otherwise.

## What counts as a peer's word

Each status carries a stamp (this run, this moment) and repeats the newest stamp that it had from the receiver. A status that
repeats our stamp was written after that moment, whatever socket it has sat in since. A peer *vouches* for us when we hold all that
it claimed in such a status. Two vouchers in the last 5 s make a node ready. A gap of 1.5 s between two steps is taken for a pause,
and voids every earlier stamp.

We considered, and did not build:

- **Ready when the tip is recent.** It needs no peers, but a producer that is cut off always has a recent tip.
- **Ready while no peer is ahead.** It flaps at every block, and one liar ends it for good.
- **Ready only near the federation,** by passing on the age of the last word from a device. A minority side could then tell that it
  is one. But Larkspur has to go on recording while the devices are down, and a node cannot tell these two apart.

So this limit stands: **nodes that are cut off together take each other's word.** They call nothing saved that is not, since that
needs a seal, but they may not know of the newest one. Basalt narrows the gap: once a mined baton names a block that a node lacks,
the node stops answering. It goes on mining, because it may only be on the smaller side of a split.

A device also needs other devices. Five of the other fourteen include a signer of every seal. The number is capped at one less than
the emergency threshold, or the smallest group that can still pay could never start.

## Cold starts and old disks look alike

If only ready peers could vouch, a network could never start. If any peer could, fifteen devices that all came back with old disks
would vouch for each other within a round trip and seal a second history. So a peer that is not ready counts only after a warm-up,
in which the node neither mines nor speaks: 1.5 s, or 6 s if its tip is more than 20 blocks old by the clock. That is a bet that
someone who knows better connects within 6 s. If nobody does, the baton still stops them, but only as far as withdrawals were paid.

## Claims are tested by download

A claim to be ahead never takes readiness away. It holds up a node that is not yet ready for 3 s. A full batch that lengthens the
best chain, or a seal whose commit is good, bears the claim out, and the node is then behind for 3 s more even if it was ready. We got
this wrong three times, each time by letting a liar make nodes *say* that they were
behind, since such nodes vouch for nobody (`bugs.md`).

## One download at a time, or several?

The first version asked one peer and waited up to 2 s. The second asks the next peer after 400 ms, still takes the late answer, and
stays with a peer that delivers. A wiped device among 15, fetching 1,500 blocks and some 300 Basalt blocks; five seeds each; time
from its start until it is ready:

| Peers that boast and never answer | Wait 2 s | Move on after 400 ms |
|---|---|---|
| 0 | 2.4 to 3.5 s | 2.4 to 3.5 s |
| 1 | 2.3 to 3.0 s | 2.3 to 3.0 s |
| 4 | 3.2 to 8.3 s | 3.2 to 3.5 s |

The price is a batch fetched twice on a link that takes more than 400 ms for 500 kB. We did not try fetching different ranges from
several peers at once.

## Gossip

Gossip drops a message that it has seen, and blames whoever relays a bad one. Four things follow.

- Every device assembles its own copy of a seal. A node passes on the first that it gets, by whatever route, and ignores the rest
  unread. Forwarding a copy without checking it would get an honest node dropped.
- A block's hash does not cover its signature, so a known block is forwarded only if it equals ours byte for byte.
- A ticket's owner can sign blocks without end, so a node passes on four of each ticket. A block that is built on a fifth travels by
  download instead, which is slower.
- A request that missed someone cannot be gossiped again as it was. Each node offers what lingers in its pool to one peer a second,
  and that peer gossips what was new to it. Gossiping after a reorg would have every node on the losing side send every request.

Blocks and seals also take a short cut to the signers. We have not measured what that saves over gossip alone.

A peer over its budget is first ignored and only much later dropped, because a node that wakes from a pause finds an honest burst
in every socket.
