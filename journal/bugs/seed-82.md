# A sweep that each block began anew

At 4f39e257, seed 82 of the simulation left 47 UTXOs at the first address, and at 9ee07b99 seed 2200682 left four deposits uncredited. In both, only an emergency quorum signed, and the other devices stayed online.

Our first guess was the new rule that [funds sweeps ahead](../funding-ahead.md). That was wrong: a list of the mined transactions showed that the address had ample fee outputs, which nobody spent before the next handover made them spare.

A coordinator tries the normal quorum first, and needs about 2 s of timeouts to fall back to the emergency leaf. A new Basalt block ended each sweep that was under way, and the simulation has a block every 1.5 s.
In seed 82 the first device was hostile, and the others stepped in for one pass at a time, so nearly every try was cut short. With real blocks that would be rare.

A sweep or forward now outlasts a block if its address's emergency leaf is open and its inputs are still unspent. Both seeds pass with that, and so does a new test that failed before.
We did not make every sweep outlast a block, since with quick signers it is better to plan again. The change was later [checked independently](../checks/final-fuzzing.md#attacks-on-the-last-repairs).
