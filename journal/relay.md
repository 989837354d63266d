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
