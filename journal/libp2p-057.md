# libp2p 0.57, beside nodes that ban what it says

## The problem

libp2p 0.56 and imbl 6 lacked published security fixes. About 1,200 lines of `p2p` worked around libp2p, and some of them might now be needless.
The new build also has to share a network with release 0.3.0.

We guessed that this was a change of two version numbers. imbl was. libp2p compiled after one renamed setting, and would then have been banned by every peer, old or new.

## Gossipsub 1.3 greets every peer with extensions

Gossipsub 0.50 queues an empty list of extensions for each new connection, before it knows which version the peer speaks. It also adds two flags to its subscription.
Release 0.3.0 accepts only the frames that its own gossipsub writes, and bans the sender of any other. We found this by reading the library's source.

| Option | Verdict |
|---|---|
| Offer only `/meshsub/1.2.0`. | The frames are queued whatever is negotiated, and the setting for a protocol's name knows only versions 1.0 and 1.1, so it would lose IDONTWANT too. |
| Accept the new frames. | It mends nothing at 0.3.0. |
| Patch the library. | We would own a fork of the code whose fixes we want. |
| Register a phantom first connection, so that the library skips its greeting. | It rests on a second undocumented behaviour, and the phantom's greeting stays in the shared queue. |
| Take the extensions out where the frames leave. **Chosen.** | Each frame already passes whole through our backlog. The two frames are fixed strings, so this is one `match`. |

The filter for incoming frames is as strict as it was. So a node accepts exactly what 0.3.0 does, and every test of two nodes fails if a later library writes anything else.
Nine real processes, alternately of 0.3.0 and of this build, paid a withdrawal and dropped no peer.

## What was deleted, and what stays

| Workaround | Lines | Verdict |
|---|---:|---|
| Our own Noise on `snow` | 234, and 105 of tests | Deleted. Its one reason was a decoder that four bytes could panic, and the library now uses `prost`. The test that sends those bytes to a real node passes. |
| The filter of gossip frames | 169 | It stays. The library now bounds control messages and ignores foreign PRUNEs. It still relays an unchecked `key`, and the filter is also where a frame is priced before it is decoded. |
| The stand-ins that clear unanswered offers | 78 | They stay. The library still clears such a record only with peer scoring on. |
| The budgets for Yamux, and the backlog | 424 | They stay. The library's queues count messages and not bytes. |

Only Noise was tried without its workaround. The other verdicts come from reading the library.

The library's Noise keeps buffers of 64 KiB for each connection, where ours freed them, and nothing charges for them. The floods of `larkspur/tests/node` raised a node's peak by at most 137 MiB, of the 256 that they allow.

## A test that nearly went blind

The tests' hostile peer answered `/meshsub/1.2.0` without reading what the node proposed, which is now 1.3.0. One test failed for that. The others passed, although the node
could no longer write to that peer, and so read none of its frames. The hostile peer and the fuzzer now accept 1.3.0, and the floods were played again.
