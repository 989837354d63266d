# A signer's node that only relays

## The problem

A separate signer is the default, and cost 1.8 times the CPU and memory of an embedded one. Its node ran a second replica for the API, so the pair kept two stores, read Basalt twice and joined by snapshot twice in a row.
The runbook already told operators to serve the public from a follower. So most of those replicas answered only their own operator's monitoring.

## The options

| Option | Verdict |
|---|---|
| The node forwards HTTP to the signer's routes. | One replica would serve everything. But the process with the keys would parse strangers' URLs and JSON, and a hacked node could watch addresses and open streams there. Not built. |
| The node reads the signer's store. | The API needs the mempool, the roll calls and the books as well, which are the replica. The node's user would also have to read the signer's directory. Not built. |
| A relay that shows only the signer's bulletin. | It needs no new frame. But the metrics, `/readyz` and the commands that propose a device or an amendment would each need a second implementation, and the status would have no roll call behind it. Not built. |
| **A relay that puts typed questions to the signer.** | Built. |

A question is one of eleven variants with at most a key or three numbers. The signer calls the very handler that serves the route, and sends back its status code and body. So a relay's metrics and status cannot drift from a full node's, and no byte of the node's reaches a text parser.

What a hacked node gains by it: reads that change nothing, and that it could already make of its own replica or see in the bulletin. The signer takes up one question every 10 ms, works on eight at a time, and hangs up on a node that asks more. The reads wait in the clients' queue, behind votes.

## The default

| Rule | Verdict |
|---|---|
| A switch that is off. | Nobody's settings break, and the default stays at 1.8 times. |
| A switch that is on. | The runbook of 0.3.0 founds a network whose devices answer wallets, and that would stop working. |
| A relay unless it has a store. | The same break for a new network, and wiping a disk would turn the API off. |
| **A relay unless it has a section `api`, a sponsor or a store.** | Chosen. |

Every settings file in the documents of 0.3.0 has the section, so those nodes do what they did. The section is now a comment in `deploy/node.toml`, which changes nothing for a follower. A node that has a store and no section keeps its replica, since the store may hold deposit addresses that no block records yet. Deleting it is the operator's step.

## The lab

A scenario's clients may ask any node. With `separate_signers` the lab now starts three followers for them, as a real network would have, and its observers still ask each relay for its status and committees.
Letting some producers keep their replicas would have needed no more processes, but a scenario may kill exactly those. Letting the clients use the signers' sockets would have measured a deployment that nobody has.
A partition deals the followers over its sides, largest first. If all joined the first side, a run that never heals could not finish. `signers_answer_clients` brings the second replicas back.

## What it costs

    larkspur bench quiet --nodes 4 --keys 200 --share-derivations --speed 20 --epoch-blocks 100 --load 6.6 [--separate-signers [--signers-answer-clients]]

The five networks ran side by side from release builds, once for each of the seeds 77101 to 77103, on a machine with a load of 100 to 200. Each was sampled from `/proc` for 45 s, and stopped before its closing checks. These are means over the 15 devices.

| | 0.3.0, embedded | 0.3.0, separate | Embedded | Separate, with `api` | **Relay** |
|---|---|---|---|---|---|
| CPU, % of a core | 6.3, 5.5, 4.8 | 8.3, 8.6, 8.4 | 5.9, 4.6, 5.5 | 9.0, 8.2, 9.0 | 6.7, 5.9, 6.5 |
| over the same build's embedded | | 1.52 | | 1.63 | **1.20** (1.14 to 1.27) |
| Private memory, MiB | 20.1 | 33.2 | 18.4 | 31.1 | 19.9, or **1.08** |
| Peak resident memory, added up, MiB | 50 | 92 | 55 | 103 | 82, or **1.49** |
| Written, kB/s | 330 | 378 | 345 | 433 | 309 |
| Stores | 1 | 2 | 1 | 2 | **1** |

An embedded device also answers a nineteenth of the clients, which a relay leaves to the followers. Its `api` thread took 0.1% of a core.

The signer's replica and the node's network cost what they did in one process. What is left is the socket: 0.4 to 0.6% of a core at each end, and 0.1% for the thread that makes batches.

**Resident memory misses the target of 1.25.** A relay has 7 MiB of its own, and 28 MiB of mapped pages of the lab's binary, which is 58 MB. The kernel keeps one copy of those, and the sum counts them twice. `larkspurd` is smaller, and we did not measure it.
