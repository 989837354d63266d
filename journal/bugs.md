# Bugs

What a test or a run found in landed code.

**A lost vote was repeated just too late.** With exactly 11 devices and 2% of messages lost, 544 of 756 seals needed another
round. A device repeated its votes after 200 ms, which was also how long the others waited for a missing prevote. Found by the
seal's delay measurement. The first repeat now comes after 100 ms, and 85 of 1,472 do (`seal.md`).

**The smallest late deposit paid for the whole sweep.** A claim never exceeds what its sweep delivers. When a sweep held only late
deposits, the claims were filled in input order, which is largest first, so the last one bore the entire fee: 308,843 sats in one
run, and a small enough deposit would have lost everything. Found by the simulation's balance check, in 35 of the first 1,000 seeds.
All claims in a sweep now shrink in proportion. The check had demanded the full amount, which the rule never promised; it now allows
a late deposit its proportional share of the fee and no more.
**A node that had lost Basalt went on showing its books.** A replica stays ready through an outage of Basalt, so that Larkspur
keeps recording, and the API took that readiness for its own: it would have handed out a deposit address that the baton had
since left. Found by reading the replica while writing the runbook. What depends on Basalt now answers 503 until it is back.

**The OpenAPI document was not valid, and two calls had no body in it.** The generator leaves out a response's required
description, and does not read bodies from a handler's arguments. Found with `openapi-spec-validator`; our own test only followed
references. It now checks both.

**`wallet status NUMBER --wait` gave up on a node that was catching up.** It looked the number up once, outside the loop that
waits. Found by rehearsing the runbook's emergency, where the node has 4,032 Basalt blocks to read.
