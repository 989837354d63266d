# One amendment blocked another

## How it showed

We noted it when we built [amendments](../amendments.md#what-is-left). While new fee settings waited for their week, nobody could approve urgent rules, or correct a cap that the market had passed meanwhile.

## Cause

No approval was valid while an amendment waited, as for a change of device. Devices must change one at a time, but nothing requires that of amendments.

## What we tried

Under [version 2](../second-rules.md), each amendment waits only for its own delay. Fee settings all have the same delay, so they come into force in order. New rules still wait for earlier rules, so that the version only rises.
The oracle and the Python checker follow the same rule.

The week itself stays. It is the users' notice, and a market over `fee_cap` or an empty reserve must hold payments, or fees would come out of what users are owed.

## Tests

`under_the_second_rules_each_amendment_waits_only_for_its_own_delay` failed before. `under_the_second_rules_a_waiting_amendment_holds_no_other_back` has the oracle judge two that overlap. We did not run that one without the fix.

## Cost

Both layers together can now complete an amendment in every block, and each new daily limit starts full. They could take the vault anyway. A network under version 1 keeps the old rule.

## Undone

An independent review found that this broke promise 262, by which only one amendment can wait. Amendments in consecutive blocks would also each have refilled the daily fee limit, which could happen only once a week before.
That is worse than the delay, so we undid the change and its tests. The stop stayed a documented limit.

## Fixed under version 4

Both objections were to two *fee settings* in a row. So version 4 makes one exception: new rules can be approved while only fee settings wait. Those keep their week, and still hold back the next fee settings, so the daily limit refills at most once a week. Nothing can be approved while new rules wait.
An amendment then comes into force ahead of one with a lower number, and one block can bring one into force and complete another. The three judges follow that.

`new_rules_can_be_approved_while_new_fee_settings_wait` was the expected failure. It now runs under version 4 and checks what must still wait, and its neighbour holds version 3 to the old rule.

The cost is that promise 262 now says one amendment *of each kind*. The status names only the newer of two that wait, and `/v1/amendments` lists both. A network under version 3 keeps the old rule, since release 0.4.0 would refuse the block.
So the amendment to version 4 can itself be held up for a week, and no real network can use the exception before there is a version 5.

## The other causes of a stop

We looked for another cure for each way in which the whole queue waits. Each would break a promise, so we built none, and each stop has a test that is expected to fail.

| The queue waits for | A cure would have to | Which breaks |
|---|---|---|
| A market over `fee_cap` | Make a payout there, if only a handover that keeps the emergency leaf shut. | Promise 81: none is made. |
| A higher cap | Bring it into force sooner. | Promise 132: it is public for a week. |
| An earlier amendment | Let two wait, or let the later one cancel the earlier. | Promise 262 in the first case. In the second, the cancelled settings would need a new week, so payments would wait longer. |
| A reserve that cannot pay the fee | Take it from the payment, from other users' funds, or from the fees of withdrawals that the payout does not pay. | Promises 19, 46 and 290. |
| A reserve that cannot pay for gathering | Gather what it can, or pay later withdrawals first. | Promise 289, and the order of payments. |
| Lost UTXOs | Pay later withdrawals first, or pay a part. | The order of payments, and promise 19. |

The tests are `new_rules_can_be_approved_while_new_fee_settings_wait` and the first four in `crates/cosign/tests/custody/dear_markets.rs`.

## Paying over the cap, built

We then built the first row's cure: coordinators and signers ignored `fee_cap` for payouts, and left the bound to the band and the daily limit.
`withdrawals_are_paid_while_the_market_is_over_the_cap` passed, the boundary had its recycle, and the tests of the daily limit in `fee_limits.rs` still passed.
But `a_market_above_the_cap_delays_payments_until_it_falls` and `a_fee_in_the_band_that_is_above_the_cap` failed. The stop is itself promise 81, so no cure can keep that promise, and we dropped this one. We built none for the other rows.

## Networks under older rules

Release 0.4.0 calls a block invalid that approves new rules while fee settings wait, so no build that shares a network with it can allow that.
`amendment propose` could refuse fee settings while newer rules are to be had. We did not build that. Fee settings are raised when payments wait, and the refusal would add the time that every operator needs to upgrade, and an epoch, to that week.
