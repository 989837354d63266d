# Before version 3, a stale forward held a set's only connector for good

**Found by** seed 188 of the simulation, which is one of CI's. Signers had begun to send their messages in another order, and that gave every seed a new draw. Release 0.4.0 has the same fault.

**How it showed.** "The calm ended, and 1 deposits can pay and are not forwarded." The network ran under version 1 of the rules. A deposit of 0.56 BTC waited through six epochs with every signer up.

We first suspected the new order of a set's connectors, which [bursts](../connectors-for-bursts.md) had just brought. A line of logging showed that the set had one connector, so no order mattered.

**Cause.** A small deposit had been forwarded by the script at 26 sat/vB, and the market then rose to 34. It could pay no more, and its forward kept the connector. To evict that took 18,907 sat and an increment. The large deposit's address allows 11,194 sat above the market, although a forward of its own would have cost less than that.

Release 0.3.0 had a payout make a [spare connector](../spare-connectors.md) for this. Release 0.4.0 gave each set [four connectors](../lasting-connectors.md) under version 3, and deleted the coordinator's request for a spare under all versions. Its journal says so in one line. A network that had yet to amend its rules thus got the old bug back, and the deposit could only be reclaimed.

**Options.**

| Option | Outcome |
|---|---|
| Have the judge excuse it before version 3 | That weakens a promise that 0.3.0 kept. |
| Let the newcomer pay for the eviction | One hostile device could then make a large deposit pay its whole limit. |
| Ask for a spare again | Chosen. Signers of every release since 0.3.0 still accept one, and the books still read it. |

**Fix.** A coordinator asks for a spare if stale forwards hold all of a set's connectors, and a newcomer could pay for a forward of its own but for no eviction. Unlike 0.3.0, it makes the payout without the spare if it cannot be made with it, so no withdrawal waits for one. It costs the reserve one small payout, and nothing from version 3 on.

No spare is made while no payout can be, as in a pause. The amendment to version 3 ends that.

**Tests.** `where_the_rules_give_a_set_one_connector_one_payout_makes_the_later_deposit_a_spare` in `custody` and seed 188 both fail without the fix.
