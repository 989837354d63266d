# One mechanism decides when a node may answer

## The problem

Roll calls were in the replica, but the rules that use them were in the HTTP server: which sync state allows which answer, the second roll call after a new Basalt block, and the check of Basalt's tip in an emergency.
Routes reached them through six kinds of read. The simulation cannot link the server, so its tests had a function of ten lines in their place. That function knew neither the second roll call nor the check of the tip.
Those two rules had only a unit test against closures, and the second of them had none.

## The options

The two that we rejected were argued, and not built.

| Option | Why not, or why |
|---|---|
| The replica keeps the waiting reads, and runs them when their roll call succeeds. | Hundreds would run in one step, in front of the next vote. The driver's queues, which bound that, would be bypassed. |
| The replica exports predicates, and each driver puts them in order. | The order is the rule. It would still be written twice. |
| A read is a value that its caller keeps, with one method that advances it. | Chosen. The replica holds nothing for a client, and the server and the simulation have the same loop of five lines. |

A `Read` has three stages, and a `Scope` says what the node must be in sync with. The check of Basalt's tip became an action and an event, so all the reads of one step share one call to the server.
We did not reuse the follower's own poll for it. That poll waits 500 ms for a block, and each answer in an emergency would have waited with it.

## What it found

The first test that read at every host at once failed within five seconds: a device answered from a lower Basalt height than another host had. Its network had thresholds of 3 and 2 of 4, where two roll calls need
have no device in common. The documents already excluded such a federation if a node's Basalt server lags. In the test every server was up to date, and the node merely took 80 ms to fetch a block.
So the documented condition was too weak, and now names the node. The test uses seven devices, of which a roll call takes four.
