# A signer process

## The problem

A device's key sat in the process that runs libp2p, Noise, Yamux, gossipsub and an HTTP server for strangers. One exploit in any of those
would copy the key, and the same exploit would work against every device and every member. Two layers of signers are no defence against that.

Moving only the key is not enough. A process that signs whatever digest it is sent still lets a hacked node steal. So the second process
must follow both chains and build each transaction itself.

## Where to cut

| Cut | What the signer runs | Why it won or lost |
|---|---|---|
| At the `signer` crate's methods | The keys, the record, a chain and the books | This was the plan, at an estimated 2,500 lines. We did not build it, for the reasons below. |
| At the replica's events, with the API proxied | The whole replica, and the API's routes | It needs no second replica, so it would be almost free. But the signer would parse strangers' URLs and JSON, which is a listener under another name. Not built. |
| At the replica's events, and a second libp2p identity for the API's replica | The whole replica | The API would outlast its signer. But every host would have twice the connections, and a hidden member's relays would not know the second identity. Not built. |
| **At the replica's events, and the API's replica as the signer's peer** | The whole replica | Built. |

Reading the code decided against the first cut. `Signer` has some forty methods, and most take `&Chain`. More to the point, it does not hold the
whole policy. The voter decides whether a statement is valid and whether a lock allows it, and custody decides whether the chains agree,
whether a credit is undone and whether a fee is wasteful. A signer that distrusted its node would need all of those, and then fork choice,
settlements and downloads to feed them. That is a replica, written a second time.

A replica, on the other hand, is already a state machine with no sockets, which takes bytes from peers that it does not trust. Every attack
that we have was written against that boundary. So the signer runs the same replica as before, and the node is its network. The node can send six
kinds of frame: a peer came, is a neighbour, is listed, has gone, gossiped, or sent a message. **No frame asks for a signature.** Basalt's
replies, the time and the operator's calls have no frame at all.

The price is a second replica, without keys, for the API. Any design in which the signer checks the chains pays for a second chain too.

## What the boundary did trust

The replica trusted its driver for one thing: who sent a message. A hacked node can lie about that, so we went through the messages that are not signed.

| Message | What a false sender gains | What we did |
|---|---|---|
| Proposals, and requests for nonces | It gets round `refuse_coordinators` and the limits on each device's waste. The policy still applies. | The threat model says so. |
| Statuses | The signer believes that it has caught up, or that it has not. | Nothing. An eclipse does the same. |
| A witness's answer to a cold device | **Eight made-up witnesses warm a device with an old disk.** That is the override, which only the operator should have. | Warm devices now sign their answers. |

The first version shipped with that last row as a stated limit. It was cheap to close, since devices already have a hot key. The challenge is a
hash of the asker's secret and the time of the question. The echoed timestamp would not do, because a node can guess a future one, and so collect
answers before the device's old roll calls have expired.

Two more ways in lay outside the socket. The earlier runbook let the node's user own the settings, which name the genesis file and the Basalt server, so
`larkspur-signer` refuses settings that another user owns. And a node that shares Bitcoin Core's login could call `invalidateblock`. For that we have only advice.

## Things that were not obvious

- **The inbox's priorities had to survive the socket.** If the node wrote events as they came, a vote would queue in the kernel behind a flood.
  So it sends one batch, and takes the next only when the signer has handled that one.
- **The signer's replica must never wait for the node.** Its commands went through a bounded channel that blocks. A node that stopped reading could
  then have kept the operator's pause from being handled. The link drains that channel at once, and hangs up at 64 MiB.
- **The network starts and stops with the link.** We first meant to keep it up, and let the node's own replica use it while the signer was away. But peers
  remember which keys an identity has proved, so they would have counted a live device that never signed.
- **The node's replica must not vouch for the signer.** A node needs two peers to confirm its chain, and an echo of its own would have been one. So it always tells the
  signer that it is behind.
- **A free advertisement goes only to the node with the rig,** and the rigs moved to the signer. The runbook's "Join as a producer" would have failed.
  The node now passes such a request on.
- **A Unix socket's path holds 108 bytes,** and a lab's directory can be longer. Both ends go through `/proc/self/fd`.

## What it costs

We ran the `quiet` preset twice each way, alternately, with 15 devices and four producers, in a debug build on three cores of a busy machine. Every promise held.

| | Embedded | Separate | Ratio |
|---|---|---|---|
| A device's peak memory, MiB | 48.6, 48.5 | 87.8, 88.0 | 1.8 |
| All CPU, s | 355, 384 | 583, 550 | 1.4 to 1.6 |
| Mean signing wait, ms | 194, 165 | 363, 399 | 1.9 to 2.4 |
| p99 signing wait, ms | 658, 334 | 767, 991 | |

The waits say little about real machines, since 38 processes shared cores that 19 had already kept over half busy. Each message gains one pass through a socket and two or three wake-ups of a thread at each end, so we expected the split to cost only a few milliseconds.
[A release build on a quiet machine](checks/earlier-figures.md#separate-signers) later showed 22 ms more, with 1.8 times the memory and 1.6 to 1.8 times the CPU. Its 38 processes still shared five cores and all woke at each block, so
we take much of that for queueing, but did not measure it. In the small demo the nodes used 87 s of CPU and the signers 64 s. An operator who serves no clients could do without the node's replica, which we have not tried.

The demo now needs six cores for its medium size and twenty for its large one, where it took four and twelve. Those follow from the ratio above. We ran only the small one, which kept two cores three quarters busy.

## The pause

The pause is one time in the record, so it has the record's disk and anchor. It goes by the wall clock. The design said 432 Basalt blocks, but a signer that is
catching up, or has lost its server, does not know the height, and its pause would end as soon as it did.

A paused device votes nil. Our first rule excepted only the statement on which it was locked. A simulation then found that no node could answer for as long as the pause
lasted. The pause had come between prevotes and precommits, so the others were locked, and locks hold up roll calls. The rule is now that a paused device goes on voting for
whatever it had already voted for. It helps no new statement to a polka. Nodes can still fall silent if a device had gone on to vote for another statement in a later round, as they do when a
quorum dies in the middle of a seal.

## A key at rest

We use systemd's credentials. A passphrase with `age` would stop a signer from restarting unattended, and a device that is down for an hour goes cold. A passphrase in a file beside the key protects nothing. The only
code is that a key file may have mode 0440 inside `$CREDENTIALS_DIRECTORY`, because systemd lets a service in by an ACL. That is from our knowledge of systemd. **We have run neither unit under it.**

## How it was tested

- In the simulation every node is hacked at once. Each gives its signer a thief's proposals in an honest device's name, while all signers refuse the thief's own key.
  All 17 kinds of theft are refused on their merits. The test also requires that some wasteful transaction does get signed, or it would not show that the disguise works.
- On real processes a test takes the node's place at the socket. It sends another genesis, a frame of 4 GiB, garbage and 5,000 peers, and then stops reading. It then kills and hangs the signer, and the network must pay through it.
  That test does not send the thefts, which reach a separate signer only in scenarios with `compromise`.
- The runbook's whole rehearsal ran with debug builds of `larkspurd` and `larkspur-signer`, through a new device, a void election, an undone deposit and an emergency. That, the scenarios and the costs all predate the signed witnesses.
- No test shows that a payout which a slow key is still signing is dropped at a pause, or that settings owned by another user are refused. Nobody else has attacked any of this yet.
- The scenarios `reboots` and `hostile-minority` held every promise with `separate_signers`, once each, with four producer processes at speed 50.
