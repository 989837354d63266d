# A late sighting changed a final reclaim

## How it showed

An independent test of an exchange's books found it on real processes. The node that gave out an address died before it had offered the watch, and the owner reclaimed the payment. When that node returned, the final entry at another node turned provisional, and then final again with more fields.

## Cause

An entry that rested on the reclaim alone was final at once, and any later sighting replaced it.

## Fix

The sealed chain decides. A sighting counts only up to the first block whose header has buried the reclaim. Without one, the entry is provisional until that block is sealed, and then final with what the reclaim shows.

Waiting for a sighting, as a forwarded deposit does, would have left the entry provisional for ever if nobody knows the payment.
A reclaim from before a network left release 0.1.0 still takes a late sighting, since that release showed it in full and could not sight it.

## Cost

Such an entry becomes final about six minutes later, and never names its customer. At first the upgrade also [emptied entries that 0.2.0 had filled in](upgrade-empties-a-final-reclaim.md), so the rule now differs under version 1.

## Test

`a_late_sighting_changes_no_final_reclaim` has the sighting in the last block that counts, and after it. It fails without the rule, and the first case now passes on real processes.
