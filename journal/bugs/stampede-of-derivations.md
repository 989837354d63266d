# A set that never took office on a busy machine

The check of the promises, with seed 10627, once broke promises 7 and 101: in `basalt_behind`, no set took office for a valid election although a quorum was there. That record is gone. [Earlier runs](../checks/promise-check.md) had the same complaint, with addresses that took 17 to 47 s to derive, and blamed the load without proof.

## Wrong guesses

| Guess | What we found |
|---|---|
| The act leaves exactly 11 devices, and some rule of the seating needs more. | Four plays of the act on 32 cores seated all ten sets within 0.3 s. In the simulation, with four devices and two producers on a stalled server and delays of up to 600 ms, no seating was over 11 blocks late in six runs. |
| A derivation gives away too many time slices. | On one core it took 1.1 s beside one busy thread and 4.4 s beside four, and 1.8 s and 4.9 s when it yielded. |
| Single devices stall, and a bare quorum needs every one. | It can happen. In the simulation, pauses of up to 3 s made a seating 29 blocks late, and pauses of up to 6 s lost a whole term. But then no quorum is there. |

## The cause

On four shared cores, release 0.3.0 gave the same complaint in the same act. The nodes of a test share each derivation: one takes a lock, and the others wait for its file. They waited for 10 s at most, then each derived the address itself, and never looked at the file again.

So once the holder needed over 10 s, some 35 processes began the same work, just when the processor was scarcest. That slowed the holder too. It finished after 22 s, and the devices after 36 to 42 s, where a term lasts 24 s. That explains why the earlier times were either a few seconds or several tens.

The code is in the node, but only in builds with fault controls. A real node derives alone in about a second, and has an epoch of a day.

## The cure

The holder adds a byte to its lock's file at each step, and the others wait for as long as that grows. If it stops for 10 s, as when a test has paused the holder, one of them takes over under a new lock. A longer timeout would only have moved the cliff.

We played the same three acts again on the same four cores, with a test build and a load that we did not control. Four of the holders took 12 to 23 s, most nodes had each address as soon as its holder did, and all nine sets took office. No promise broke.

The judge is unchanged. A machine so busy that one derivation outlasts a term will still break these promises.
