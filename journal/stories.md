# Testing faults on real processes without testing the machine

Many of the claims are negative or exact: nothing is paid one block before the deadline, the reorg changes the twentieth seat, the
deposit is credited at the sixth confirmation of its sweep and not the fifth. A scenario file fires events by time, and its check looks
only at the end, so it can show neither that a fault landed where it was aimed nor what was true halfway.

So the stories in `crates/larkspur/tests/cluster` steer a `Session`, which is the scenario runner with its clock taken out, and they
hold both chains. Basalt is paused, and "in the next block" is then a fact about the protocol that no slow machine can change. Epochs
are 1,000 blocks, too long to end in one scene, and the spare rig mines the rest with whichever producers the story wants elected.
Scenario files with tiny epochs were the alternative. That was not built, for the reasons above.

## What went wrong

- Hand-mined blocks were first submitted one at a time. At a load average of 260 on 32 cores, each story with one such epoch
  took over three minutes, against 15 to 25 s at a load near 100. They now go 25 at a time. The load fell too,
  so we cannot say how much that gained.
- The splits waited for the lab's clients to reach both sides, but a burst goes to one node in one call. The stories now hand the same
  signed requests to each side.
- We expected a new committee to take office as soon as Basalt reached the deadline. Payouts start then, but a seal goes by the buried
  height that its block records, so the change of office comes five Basalt blocks later.
- The first dust story never reached the dust budget: at 5 sat/vB the dust that rides with real coins costs too little. It now runs at
  100 sat/vB.
- Two stories took it for granted that a first election at 30% or 20% of the hashrate is void. By our calculation the faster one is valid in one run in 1,700, and in one in 20 if
  a slow start lets 20 blocks come at the full rate. A miner that is too far ahead now rests before the end.
- The story about the reserve's floor required that the reserve stays above it, but the floor binds only fee outputs. On a slow machine the handover went by the script, and payouts'
  own fees then took the reserve 6,708 sat below.

## Can they fail?

Four rules were broken on purpose, in one build: depth 11 for 12, no bump when outbid, credit without a sweep, no dust budget. The four
stories about them each failed, at the step that concerns their rule. The other stories were not tried this way.
