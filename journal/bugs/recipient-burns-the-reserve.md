# One recipient could burn the reserve with pins that cost it nothing

An independent test of payouts found it on real processes.

## How it showed

At 800 sat/vB, with a market that wobbled by 4%, a recipient hung a child of 38,000 vB on each payout, at two thirds of the market. No child was mined. In 38 rounds the reserve lost 7.47 BTC and the recipient 0.022. The daily limit was then used up, and the last pin held an honest withdrawal for 19 blocks.

## Cause

A payout bid 2% over the estimate. Any larger rise left it under the market, and its replacement had to pay the child's whole fee again. That was 0.2 BTC, where a bid 4% higher would have cost 7,000 sat. Nothing remembered the pin, so the next payout bid 2% again.

## Options

| Option | Why it lost or won |
|---|---|
| Always bid a fifth over the market | Everybody would pay 18% more against an attack that is seldom made. |
| Do so after any large pin is seen | A stranger would get that 18% for nothing in a calm market. |
| [Ration evictions](../members-refuse-waste.md) | A pin would then hold the queue for longer than we promise. |
| Keep a small child of our own on each payout, and raise that | It needs no eviction at all. But it is a new kind of transaction that spends an unmined baton, and a hostile coordinator would leave it out. Not built. |
| **Bid ahead of the market for 144 blocks after a large pin was evicted** | Chosen. |

## Fix

Each node notes when it sees a pinned payout replaced by one that draws on more than the least allowance. The lead is a tenth. It may cost only 500 vB, so it shrinks for payouts that are expected to pass 5,000 vB. A device that signs the eviction has seen the pin, since it would otherwise call the fee wasteful.

Devices of release 0.4.0 would refuse the lead, so it waits for version 4 of the rules.

## What it costs

For a day after such an eviction, payouts pay up to 8% more, and hostile devices may ask for as much. That is the price of about 500 vB a block at most, against 25,000 for pins. A payout that leads also bears a smaller fall of the market before nothing more can join it. By the band, one of 12,600 vB bears 27% in place of 29%, and 23% if it began to lead while it was small. Withdrawals that come after a fall between those figures miss a block that they would otherwise have made. No lead can avoid that.

A restart forgets the pin. That device then refuses the lead, and the coordinator goes without the device, or else without the lead until the next block.

## What we got wrong

The first fix cut the loss of the same test on real processes from 7.47 BTC to 0.27, of which 0.2 was the first pin. But a second independent test showed two faults in it.

- It counted any replacement of a pinned payout, also one whose new withdrawals paid for the child anyway. So a stranger got the 18% for nothing, which is what we had rejected another option for.
- It led by a fifth at any size. A payout of 400 withdrawals could then not be replaced after the market fell by a fifth, and 50 later ones missed the block. A lead of 1,000 vB still did that after a fall of a quarter. A small payout keeps its rate as it grows, so we also halved the largest lead, and our test's rise went from 10% to 8%.

## What is left

The recipient still gets one pin a day evicted, one more for each rise beyond the lead while its payout is pending, and any number that the least allowance covers. With rises of 12%, an independent test lost as much as on release 0.4.0. In a burst the lead is only a few percent. That test's own verdict stays negative, since it allows less than the first pin costs.

## Tests

`a_recipient_who_pins_every_payout_gets_one_pin_evicted_while_the_market_only_wobbles` in `custody/pins.rs`. `devices_that_have_forgotten_that_pin_keep_no_withdrawal_from_the_next_block` guards the cost, `a_pin_that_new_withdrawals_evict_at_no_cost_…` and `bidding_ahead_of_pins_leaves_a_large_payout_room_…` show the two faults, and `nor_does_it_get_more_evicted_if_the_market_rises_further_each_time` is expected to fail.
