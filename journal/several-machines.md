# A scenario over several machines

**Problem.** Power loss, real partitions and delay between sites need separate machines, and the lab was one process
that owned every child. We wanted no daemon that takes orders over the network: it would be one more thing to fail
under the very faults being tested.

**Choice.** Every machine founds the whole network from the same arguments and starts only its share. A process on
another machine is a `Service` with no child, which only keeps track of what it should be doing. So the code for
faults, the end condition and the check is the same as on one machine, and there is no second player to drift from the first.

**Not built.** A plan file that is written once and copied: the same arguments do that with one step less. Basalt
under `host`: the driver needs its acceptance log and plays its `kill` and `pause`, so it runs Basalt itself. Neither
was measured.

**What it costs.** Each machine has its own event clock, so two faults at the same `at` on different machines land
as far apart as the news of a block. Ranks and faults of disks are refused, since machines could resolve a rank
differently, and a machine that restarts repeats the past events.
