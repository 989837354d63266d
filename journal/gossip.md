# Peers, gossip and direct messages

A thousand nodes must fit one machine, a vote must not wait for anything else on the wire, and the graph must mend itself.

## Direct messages: two streams, not request-response

libp2p's request-response opens a stream for each message and keeps no order. We did not build that. Each connection instead has two
long-lived streams with their own flow control, one for votes and signatures and one for sync data. Every queue is bounded by the
*sender*: a peer has a budget of bytes on the way out, and another on the way in. A hung peer fills its own queue and loses what does
not fit; a flooding one is simply not read. Ten seconds of silence frees its place.

There is one connection to a peer at most. With two, gossipsub does not repeat its subscription to a peer that restarted while its
old socket lingered. When two nodes dial each other at once both connections may be refused, and a random wait settles it.

## Finding peers: an exchange of addresses, not Kademlia

We need a few random peers, never a particular one, and a Kademlia query opens connections of its own that would then have to be
trimmed. This was judged, not measured. A node that is dialled answers with 16 addresses, and says so if it is full. Each node keeps
four connections of its own choosing and accepts twelve.

Replacing lost peers is what keeps a partition from healing: both sides fill up and stop looking. So a lost peer is dialled until it
is back, and the oldest connection makes room. Every two minutes a node also swaps one peer for a random one. The roster's tests
mend a partition with each of the two habits alone.

Starting 1,015 processes over four seconds took about 15,000 connections to end with about 4,000: the addresses handed out favour
early nodes, which are full. The dialling had died down a second after the last start, so we left it.

## Gossip

Gossipsub has a mesh of four, ids that are hashes of the content and no signatures, and passes nothing on before the replica's
verdict. Two things about it needed guarding. It caches messages on topics that we never joined, under the same ids, so a block sent
on a false topic would hide the true one. And the replica never sees duplicates or control traffic, so a meter in front of gossipsub
counts them.

Gossipsub also keeps quiet about a frame that is too long or does not parse: it ends the stream and waits for another. No event tells
of it, so we wrap its connection handler and read the inbound stream ourselves, with its codec (`p2p/src/protocols/gossip_handler.rs`). Such a frame,
or a message with an author or a signature, now drops the peer. A frame that is merely cut short does not, since a crash can do that.

## What a node costs

Release build, 15 devices, one key a producer, no requests. CPU is the mean over the nodes of a kind, from the scheduler's own count
over 10 to 20 s. Memory is the largest. The machine was shared and busy (load 20 to 90 on 32 cores), and these runs came before the
store had its log.

| Producers | Speed | Plain producer | Member | Device |
|---|---|---|---|---|
| 64 | 1 (all but idle) | 0.3% of a core, 23 MiB | 0.8%, 27 MiB | 1.4%, 33 MiB |
| 64 | 100 | 1.4%, 26 MiB | 2.3%, 28 MiB | 5.4%, 35 MiB |
| 1,000 | 30 | 0.5%, 22 MiB | 1.7%, 25 MiB | 3.2%, 72 MiB |

Memory is the peak resident size, of which about 17 MiB is the program's own pages and is shared: a plain producer's private memory
was 6 to 9 MiB. A node has five or six threads until it signs. The thousand took about 5.5 cores in all, and Basalt a quarter of one.
The devices' 72 MiB there is probably from being everyone's bootstrap address. In an interrupted hard hour (64 producers, 2,000 keys, 50,000
accounts, the recycle finished) the peaks were 48, 52 and 65 MiB.

## Not defended

This was the state at the time. [docs/security.md](../docs/security.md#resource-limits) has the limits that hold now.

Identities are free. Beyond 640 inbound connections, 128 more are kept for addresses that hold fewer than four, so it takes 33 addresses
to keep a newcomer from being heard. But one address can still take a node's 12 places for inbound gossip, and can make the node hold up
to 16 MiB of unread messages for each of its connections. It cannot take the place of a signer that has proved its key, or the connections that a node has made
itself, though it can offer addresses for the next ones. A message on a false topic is counted and ignored, and does not by itself get its
sender dropped.

## Batching requests at every hop: tried, and dropped

With many nodes on one machine the signing wait follows the CPU that they use together. At the peak, about five gossip messages in six carry a single
request, since each client picks a node of its own. So we let every node gather the requests that were new to it and pass them on four times a
block (446093a). We expected a quarter less CPU.

250 nodes at speed 30 played 1,766 withdrawals at the peak, side by side on one busy machine, once:

| | A plain producer, % of a core | A device | Median signing wait |
|---|---|---|---|
| Gossipsub forwards each request | 1.30 | 2.87 | 54 ms |
| Batches at every hop | 1.28 | 3.23 | 52 ms |

Fewer messages bought nothing, perhaps because batches have no common id, so every duplicate now reaches the replica and is decoded there. We did not
profile it.

## Where the hard hour's CPU goes

We sampled every thread with `perf` during `larkspur bench hard-hour --epoch-blocks 120`, once for each commit, on a busy machine. With such short
epochs every node derives three or four addresses, so derivation weighs more than it does by default.

| CPU seconds | 4ca4fc3 | e752f90 | bd91473, with [only blocks for configured peers](surrounded.md) |
|---|---|---|---|
| Length of the run, s | about 240 | about 250 | about 220 |
| Network threads | 255 | 268 | 201 |
| Replica threads | 216 | 203 | 188 |
| Signing threads | 9 | 35 | 39 |
| Deriving addresses | 0 | 228 | 312 |
| All nodes, by their own count | 573 | 837 | 834 |
| A device sends, KiB/s | 276 | 229 | 198 |

Apart from derivation, the nodes use no more than they did at 4ca4fc3. The runs differ in length, so part of the fall in the last column is only that.

We expected to find work that custody repeats on every event, and found little. Summing the books and parsing the pending payout do not show in the
profile. The largest repeated items are two reads of the store, to check the baton's block and the last credit, and together they take about
1% of all CPU. Both guard funds, so we did not cache them. A third of the replica's time goes to checking signatures, and a third of the network's to the
kernel. The rest is spread thinly over libp2p and the allocator.
