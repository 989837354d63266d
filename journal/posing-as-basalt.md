# A hacked node that poses as the Basalt server

## The problem

The shipped settings reach Bitcoin Core over plain HTTP on loopback. Any user can bind that port while Core restarts, and a password proves only the client. So a hacked node could become its signer's Basalt server.
The only defence was a line in the node's service file, which we had never run under systemd and which named two ports.

We worked out from the policy what such a server can do. We ran the pose, and not these consequences.

| The lie | At one signer | At 11 devices and half the weight |
|---|---|---|
| Six blocks that bury an invented deposit | It accepts a Larkspur block that credits the deposit, and attests it or votes for it. The others refuse that block. | The credit is sealed. Its withdrawal spends the true baton and true UTXOs, so the real Basalt mines it. **That can take the whole vault.** |
| A reorg that undoes a true deposit | It halts, and stays halted while the false branch is the longer. | Payments stop. |
| Thousands of empty blocks | It believes in an emergency, so it pledges and signs for unsealed blocks. Its daily fee limit fills up again. | The emergency leaf still waits for the true deadline, but the fee limit no longer binds. |
| A high estimate | It accepts fees up to `fee_cap`. | The reserve and the deposits' higher limits are burnt. |
| A false baton, or an old one | Nothing. A signature commits to every input, so that payout is invalid. | Nothing. |

One bug in the node's program would give an attacker every node. So this broke the promise that hacking all nodes gets no theft signed.

## The options

| Option | Verdict |
|---|---|
| Check proof of work. | Not built. Basalt has regtest's, which costs nothing to forge. On Bitcoin it would take the difficulty rules and a least work in genesis, and would only price the attack at six blocks, far less than the vault. |
| Demand HTTPS. | Core has none, so every operator would need a proxy. It remains the answer for a server elsewhere. |
| Have the server prove that it knows the cookie. | An unmodified Core cannot, and the node reads that cookie too. |
| Refuse the node's user alone. | It would need no setting. But the signer learns that user from the link, which the node can withhold until its false blocks are in. |
| Check the listener now and then. | The port can change hands between the check and the call. |
| **Check who has accepted each connection, before sending anything.** | Chosen. The signer believes root, itself and `basalt.user`, which defaults to the user of Core's own service file. |

Reading `/proc/net/tcp` took 57 ms on a machine with 6,700 sockets, which is too long for a broadcast. `sock_diag` looks up the one socket, once for each connection.
A socket that is not yet accepted, or that has written its answer and closed, can show root as its user. So only an established one with an inode counts, and the signer waits for that until its timeout.

The port for peers needs no such check, since a block from there must match a hash from the RPC. The Merkle check lacked one case: a miner can grind two hashes of the tree so that they read as one transaction of 64 bytes,
and an impostor could serve that as the whole block. The first transaction must now be a coinbase.

A node that holds its keys itself makes no check, because released settings must keep working. Nor does a signer on another system than Linux.

## The signer's memory

Each peer that a node invents has its own rate limit, so one batch could ask for 256 batches of blocks. We measured the peak of a process that holds the signer and the test, with four blocks of 1,000 transfers.

| | Peak | Outcome |
|---|---|---|
| Before | 328 MiB | The signer built every answer, copied them all into one buffer, and ended the link. |
| After | 55 MiB in five runs | All 256 are answered. |

The link now gives the replica nothing more while 4 MiB of messages wait, in the replica or for the socket. A node that does not read can still make it hold 64 MiB of what it says unasked, and then loses the link.
We did not give all peers one rate limit for downloads, since that would slow honest ones and would cover only this message.
