# Joining over a link that loses packets

## The problem

At 100 Mbit/s, 1% loss and a round trip of 100 ms, five years' snapshot [took 9 minutes with BBR](checks/power-and-links.md#joining), and an estimated hour and a half with Linux's default. That takes each loss for congestion, which holds a connection to about 1.3 Mbit/s.
The target was 18 minutes, or 47 Mbit/s, with no setting and with peers of release 0.4.0. The link's own limit is 506 s.

## How we measured

Five devices and three pools of **release 0.4.0** ran in one network namespace, from `larkspur spread` with `aged_days`. A new `larkspurd` ran in another, and listed the five devices. Its Basalt server was not behind the link.
The kernel had no netem, so a small program carried the packets between two TUN devices. It dropped 1% each way, and queued at most one round trip's worth.

**The congestion control was Reno, not CUBIC,** which this kernel does not allow as a namespace's default. At this loss CUBIC follows Reno's formula, and the earlier run with CUBIC got 1.1 Mbit/s a connection where we got 1.3.
At that lower rate our result would be about 15 minutes. No run with CUBIC was made.

Each row is one run, on four cores of a machine whose load was 50 to 75. After each, the node was ready and had the devices' sealed block.

## The options

| Option | Verdict |
|---|---|
| Ask for BBR on the node's sockets | The sender chooses, so it does nothing with peers of 0.4.0. A process without privileges gets it only where the module is loaded, and whoever loads that mostly makes it the default. We measured it as the namespace's default, and did not build the socket option. |
| QUIC with a controller that tolerates loss | It needs new peers too, a UDP port in every firewall, and all our limits on sockets once more. Not built. |
| Fewer bytes | Nine tenths are hashes. Not built. |
| More questions on each connection | They share its window, so nothing is gained. |
| More ordinary peers | It takes about 40. Each would send gossip and take a slot, and a small network has too few. |
| **More connections to the same peers** | It needs nothing of them. |

A node takes one connection from each identity, so each extra connection has a new one. The replica sees it as a peer, but only a join's questions and answers pass. Otherwise one host could count as sixteen peers that confirm a chain.
They go to the listed peers, since the federation's hosts have room for 256 guests. They share the node's limit on memory. A forgery over one bans the host behind it.

## How many

A narrow link looks like a lossy one at first, and sixty connections would only make each chunk time out. The difference is that on a narrow link new connections slow the old ones.
So each slow chunk from one of the first peers adds a quarter more while that peer stays near its best time. One is given up when a chunk takes three times as long, or times out.
The new connections have no say, because one that opens on a full link never sees a better time.

| A snapshot of 1,039 MB | Mbit/s, once steady | Connections | Ready after, s | Five years, extrapolated, minutes | Peak, MiB |
|---|---:|---:|---:|---:|---:|
| Release 0.4.0, stopped after 200 s | 5.2 | at most 7 | | 163 | 119 |
| Extra connections, with the old window of 48 chunks | 41.3 | 64 | over 200 | 21.1 | 188 |
| **And a window of 96 runs** | 70.4 | 64 | 174 | 12.9 | 195 |
| And [a longer wait](prototypes/patient-overtaking.patch) before a second peer is asked | 70.1 | 64 | 187 | 13.1 | 219 |
| The third, but with BBR | 90.1 | at most 7 | 98 | 9.4 | 106 |
| The third, at 20 Mbit/s without loss, for 346 MB | 18.5 | 9 | 156 | | 97 |

**At the full size of 6,324 MB the node was ready after 765 s,** or under 13 minutes. It fetched for about 750 s, at 74 Mbit/s after the first minute, and loaded and caught up in the rest.

The window was meant to hold 75 MB, but it counted chunks, and a run of references is half as long as the longest. Runs are imported in order, so 48 places kept many of 64 connections waiting for the slowest.

We expected idle peers that race for a late chunk to waste much of the link, since after 250 ms every chunk is late here. Waiting three times the quickest chunk's time gained nothing, so we left it out.

A device's fresh status, which takes a round of messages among the devices, had a median of 7 ms before the full join and 10 during it. In the smaller runs it stayed level or fell, so that is within the noise. The signing wait itself was not measured.
A signer still serves at most 16 MB a second, and no vote shares a connection with these chunks.

## What it costs, and what is left

- **The full join peaked at 254 MiB,** where the earlier one with BBR took 174. The window's bound is the same, but 64 connections now fill it. We did not profile the rest.
- The connections take the hosts' free slots, so other newcomers are guests meanwhile. On a shared link they take more than one connection's share.
- An anonymous node opens none, and stays slow.
- The first minute goes to raising their number.
- **Neither state has five years' walk.** Its 80 MB come a page at a time over one connection, which would add an estimated 9 minutes on this link, and so pass the target. Each page begins where the last ended, so peers would have to be asked for guessed heights.
  The old blocks come in the same way, after the node is ready. Both also [rested every peer](bugs/slow-link-rests-every-peer.md), which is fixed.
- A chunk has 30 s. At 1% loss and over 300 ms, the longest would often miss that.
- The suite tests the rule and the connections apart. Only these runs show them together, and none had a separate signer.
