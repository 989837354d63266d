# One amendment blocked another

## How it showed

We noted it when we built [amendments](amendments.md#what-is-left). While new fee settings waited for their week, nobody could approve urgent rules, or correct a cap that the market had passed meanwhile.

## Cause

No approval was valid while an amendment waited, as for a change of device. Devices must change one at a time, but nothing requires that of amendments.

## What we tried

Under [version 2](second-rules.md), each amendment waits only for its own delay. Fee settings all have the same delay, so they come into force in order. New rules still wait for earlier rules, so that the version only rises.
The oracle and the Python checker follow the same rule.

The week itself stays. It is the users' notice, and a market over `fee_cap` or an empty reserve must hold payments, or fees would come out of what users are owed.

## Tests

`under_the_second_rules_each_amendment_waits_only_for_its_own_delay` failed before. `under_the_second_rules_a_waiting_amendment_holds_no_other_back` has the oracle judge two that overlap. We did not run that one without the fix.

## Cost

Both layers together can now complete an amendment in every block, and each new daily limit starts full. They could take the vault anyway. A network under version 1 keeps the old rule.

## Undone

An independent review found that this broke promise 262, by which only one amendment can wait. Amendments in consecutive blocks would also each have refilled the daily fee limit, which could happen only once a week before.
That is worse than the delay, so we undid the change and its tests. The stop stays a documented limit.
