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
| **Bid a fifth over the market for 144 blocks after a large pin was evicted** | Chosen. |

## Fix

Each node notes when it sees a payout replaced whose descendants paid for more than 2,500 vB at the market's rate. It is the lead that large payouts already take in a rising market, so the ceiling and the devices' thrift needed no change. A device that signs the eviction has seen the pin, since it would otherwise call the fee wasteful.

Devices of release 0.4.0 would refuse the lead, so it waits for version 4 of the rules.

## What it costs

For a day after such an eviction, payouts pay 18% more, and hostile devices may ask for as much. At the usual load that is the price of about 90,000 vB, against up to 3,600,000 for a day of pins.

A restart forgets the pin. That device then refuses the lead, and the coordinator goes without the device, or else without the lead until the next block.

## What is left

The recipient still gets one pin a day evicted, one more for each rise of over a fifth while its payout is pending, and any number of under 2,500 vB.

## Tests

`a_recipient_who_pins_every_payout_gets_one_pin_evicted_while_the_market_only_wobbles` in `custody/pins.rs`. `devices_that_have_forgotten_that_pin_keep_no_withdrawal_from_the_next_block` guards the cost, and `nor_does_it_get_more_evicted_if_the_market_rises_by_a_third_each_time` is expected to fail.
