# Members that keep their addresses

## The problem

The committee is meant to be anonymous, because devices that know where the members are can flood them during an election. It was not.
A member whose every listed peer was a relay dialled three other nodes directly within a second, at addresses that a device had given it.
It also proved its key to any peer that held a device's key, so one device could walk the network and ask each node whether it was a member.

## What we chose

| Leak | Remedy | Where |
|---|---|---|
| It dials strangers | `p2p.hidden` ignores the addresses that peers offer. `p2p.proxy` replaces the TCP transport, so there is no direct dial to fall back on. | `p2p/src/swarm.rs` |
| It looks names up | The proxy gets the name. | `transport/proxy.rs` |
| It listens, and peers pass its address on | Neither mode listens, and its hello names port 0. A relay can list identities as `private`. | `peers/manager.rs` |
| A gossip peer sees the identity that proved the key | The hosts see a second identity, which is a hash of the first one's secret. | `config.rs` |
| One Tor exit sees both | Each connection has random SOCKS credentials, which Tor isolates. | `transport/proxy.rs` |
| Any holder of a device's key gets the proof | A member gives a device's seat only to a listed host. | `replica/src/presence.rs` |

## Options

- **Two swarms, one for each identity.** We expected to need that, and did not build it. libp2p never compares the key in a handshake with the swarm's own, and our gossip is unsigned, so
  choosing the Noise key by the peer that is dialled takes five lines.
- **A random second identity at each start.** It hides nothing more, since the hosts learn the member's key anyway, and each restart would leave a dead peer with that key until it timed out.
- **Withholding only the proof** from an unlisted device. That is not enough: a proposal from that peer would get a signature or a refusal, and both name the key. So the peer gets no seat.
- **No discovery behind a proxy.** A member without relays of its own would then depend on a few public nodes, which may be full. It goes on discovering, but not from the hosts.
  We had not seen at first that a host can give the signing link an address that it gives nobody else, and watch which identity dials it.

## What was checked

`tests/node/anonymous.rs` runs the member without which nothing is paid in a network namespace, with every address routed to a capture. The withdrawal is paid, and the only
destinations are the proxy and its Basalt server.

We have not run it against Tor.

## The hard hour behind a slow proxy

The lab has a SOCKS5 proxy of its own, so that the shipping transport is what gets measured. Its regions delay bytes inside the node, and would have left out the proxy's handshake, the second identity and the
lack of a listener. "Adds 500 ms" could mean the round trip. We took the harder reading, 500 ms each way, so a round of signing takes a second. The least wait is about two seconds: the block goes to the members, their
attestations come back, and one round signs the payout. Up to half a second more passes if the block's producer is the first to have it.

Each column is one run of `whole-recycle` at real speed with seed 9, on a busy machine, with 20 producer processes behind the proxy. Every promise held in both.

| | First run | With nonces ordered ahead |
|---|---|---|
| Withdrawals, all paid in the first block | 766 | 959 |
| Mean and longest signing wait, s | 3.42, 5.97 | 2.71, 3.69 |
| Payouts signed, and those by the script | 68, 23 | 49, 1 |
| Times that a device stepped in for the leader | 21 | 6 |

**The first run met the target and still showed a fault.** A coordinator stopped ordering nonces ahead once a quorum had taken over half a second, so as not to load signers that were short of CPU. Distance looked the same.
Payouts then took two round trips, which outlasts the leader's turn of 1.5 s, so other devices signed them again by the script. An order was also repeated after a second, and the answer to the first was then dropped.
Both limits are now a whole round of 2 s. We did not lengthen the leader's turn instead, because a hostile leader would get that time too.

Our first test gave the members slow jobs, and failed with the repair in place. Jobs queue behind each other, and messages on a long link do not. The test now delays messages.

A payout with more inputs than were ordered ahead, such as a new handover, still takes two round trips, and another device may then step in. That wastes a signature and delays nothing.
A sweep takes 2.2 s, and they go one at a time, so 8,000 UTXOs are signed in three minutes. A read at a hidden member's own node takes one round trip. Nobody has tried a proxy that jitters or drops circuits.
