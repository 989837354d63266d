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

We have not run it against Tor, and have not measured the hard hour with a slow proxy before every member.
