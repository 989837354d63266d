# A drained baton stopped payouts that the reserve could pay for

## How it showed

It was a known limit, which an independent test showed on real processes. With a nearly empty reserve the recycle paused, and a withdrawal left 9,049 sat in the baton. Users' fees then brought the reserve to 456,640 sat, the market rose to 60 sat/vB, and the next withdrawal waited as `awaiting_coins` for good.

## Cause

The cushion was half of the reserve. Fees raise the reserve without bringing a coin to the baton, and only the baton's address can fund a sweep.

## Fix

Under [version 4](../fourth-rules.md), while the vault has money at other addresses, payments leave the price of 2,000 vB at the highest market that the payout prepares for. That is 0.02 BTC by default. A withdrawal that would take it waits for a sweep first.

If the reserve cannot pay for that sweep, the withdrawal is paid all the same. The other choice was to hold it for the sake of later ones, and either choice stops some withdrawal that a different future would have let through. The baton can then still be drained, with a reserve of under a few sweeps' cost.
The status now says `reserve_empty` for that, under any rules, and the top-up that it asks for ends the wait. Users' fees do not, so `fees_end_the_wait_behind_a_baton_that_was_drained_all_the_same` is expected to fail.

**Cost.** Nothing with a reserve of over 0.04 BTC. Below that, such a withdrawal waits two blocks for a sweep that the next one would have needed.

## Tests

`no_withdrawal_leaves_the_baton_too_little_to_fund_a_sweep` and `unless_the_reserve_cannot_pay_for_that_sweep_and_then_a_top_up_is_asked_for`

## Looked at again

In the expected failure the baton holds a few thousand satoshis, and the smallest payout costs about 12,000 at that market. So no rule about payouts can help, whatever the books say of the reserve. We built neither of the two cures that are left.

| Cure | What stands in its way |
|---|---|
| Hold the withdrawal that would drain the baton | It then waits for the top-up in the later one's place. |
| A sweep that pays its fee from the coin that it moves | Devices could stockpile one for each coin, which is [why fee outputs exist](../fee-limit.md). Tying it to a connector would bound that. But the books, the audit and the oracle would all have to learn a new kind of transaction, which today they call a theft. |
