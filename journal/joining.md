# Joining by snapshot, with no checkpoint

## The problem

A new node replayed both chains. A busy day took 7 to 10 s and grew, and Basalt's blocks added 3 s, so five years came to an estimated 5 to 7 hours and over 200 GB from a server that could not be pruned.
A wiped device was away for that long. The target was two minutes on four cores, and no false state from one layer, from old keys or from peers.

This entry is about finding a true snapshot and fetching it. What a snapshot holds is another decision.

## Why a snapshot is true

| Option | Verdict |
|---|---|
| A checkpoint in the settings, as in CometBFT | Someone must vouch for it every few weeks. Nobody is on call. |
| The line of seatings from genesis | 1,826 seals take an estimated 4.5 s. But old sets' keys may be sold after three weeks, and their buyer can sign another line. |
| **The walk of the baton** | Nobody can put a transaction into an old Basalt block, so old keys are worthless. Receipts already used it. |

The walk jumps, so five years take one step for each handover and not 263,000 payouts.

Three things were not obvious.

- **The walk began with the founding transaction,** which a pruned server lacks and which can have a million outputs. It is needed only for the first address. So a joiner's walk begins without an address, and its first step must spend the
  baton of genesis itself. That costs each serving node one scan of the blocks up to the first payout.
- **Who supplies the last payouts?** The anchor should be the newest buried payout, or the snapshot is an epoch older than it need be. If peers kept a proof for each payout, every node would read every Basalt block twice, all year, for a
  joiner that seldom comes. But the joiner's own server must have the blocks since the snapshot anyway. So the joiner reads the last 12 itself, and twice as many whenever all peers have failed it.
- **How does a node get the proofs?** The books drop a transaction's version and sequences, and a header's nonce, so they cannot make one. Keeping those as blocks arrive would have left out every node that 0.3.0 ran. A keeper instead asks
  the books where the next handover is, and reads that block and its parent's again. It is the same code for old, new and joined nodes.

A round first read the headers, then asked a peer, then read the last blocks. A silent peer made those headers 5 s old, so the baton was spent and the round failed, and three silent peers cost over a minute in the
simulation's quick Basalt. The headers are now read again just before the last blocks.

Each step is checked alone, so one peer's steps can follow another's. Our first plan took a whole walk from one peer and began again with the next, which lets each liar waste up to 90 MB.

## When to give up and replay

This was the hard part. A young network has no snapshot, one under version 2 never will, and its peers of 0.3.0 do not even answer. Yet a liar can offer one and stall.

| Option | Verdict |
|---|---|
| Join first, and replay after a timeout | Every founding and every test waits for the timeout. A short one makes a node that met two liars first replay for seven hours. |
| Count the peers that say "none" | Identities are free. |
| **Do both, in two stores** | No decision is needed. Whichever finishes first wins. |

Doing both would share four cores, so the join may hold up the replay. It must earn that: the first offer buys 5 s, each 250 checked bytes buy a millisecond, and it can never have more than 5 s in hand. A liar that trickles true data
at under 2 Mbit/s therefore delays nothing, and one that is quicker is doing the job. In the simulation, peers that all lie in any one way leave a node ready by replay within 20 s, and a network without a snapshot costs no wait.

We first refused a snapshot that the replay had passed. The simulation showed that wrong at once: seals let the replay run through Larkspur's blocks without Basalt, so a node with a pruned server passed every snapshot
and never became ready. Only catching up with both chains ends a join.

The second store also answers the question of a kill. The first is always a sound store that replays, the second becomes the first by one rename, and a mark in the first says that it has never promised anything.
An old disk has no such mark, since it may hold requests and watches that no peer has.

## Where it runs

| Option | Verdict |
|---|---|
| A phase before the replica exists | The network, the link to a separate signer, the status and the simulation all reach a replica. Each would need a second path. |
| Load into the running replica's store | Every part of the replica would have to be opened again, and a kill would leave half of two states. |
| **Inside the replica, then start over** | The process already starts over after a corrupt store. A separate signer and its node needed no new frame. |

The price is that a node with a separate signer joins twice in a row, since the signer is its only peer. It begins only once the signer has caught up with the snapshot's anchor.

## The transfer

Chunks are asked for by digest, so any peer can serve any that it has, whichever snapshot it belongs to. A peer starts with one open question and earns up to four. At most 48 chunks are on their way or in memory.

- Runs of references must be imported in order. A timeout of 30 s alone would let one slow peer stop that window for 30 s at a time, and a short timeout would fail honest peers on a slow link. So idle peers race for a chunk that is 250 ms late.
- A ban lasts a minute and identities are free, so bans decide nothing. Peers rest for longer after each failure, and stand in a line that newcomers and failures join at the back.
  At first the longest connected simply went first. Three silent peers then took turns for over a minute, since each one's rest had ended by the time that the next had timed out.
- The replica's rate limit allows a peer 16 MB a second. Answers that were asked for are exempt, or 1 Gbit/s would take eight peers and leave no room for their votes.
- A signer serves 16 MB a second in all, and others 64. These are guesses at what leaves a link free. They were not tuned.

## Measured

On a busy machine and in a debug build, the search checked 262,957 headers and 80 MB of steps in 1.7 s, from memory (`cargo test -p join -- --ignored --nocapture`). Reading those headers from a real Bitcoin Core takes two calls for each,
which was not measured. [A whole join of five years' size](checks/five-years-measured.md) took 80 s.

In the simulation a join of a few epochs takes 0.2 to 0.5 s, under 2.1 s beside peers that all but one lie, and 12 s when three silent peers come first in the line.

## Old blocks

They come newest first, since each is named by its child. The lottery signature is checked too, because no hash covers it and the node will serve it. Requests' signatures are not.

The seatings come with their blocks. We had not planned that. But a snapshot holds offices and no seals, so after enough wipes no node could have served a replay or an audit.

While blocks are missing, `nonce_used` is the dangerous answer. It is final, and a client that hears it signs the payment again under the next nonce. A node that lacks the block cannot tell that the nonce went to this very request.
