# Bug: the reserve pays for a jump of the market, and for strangers' dust

## How it showed

We measured it when we built [prices](../prices.md#what-is-left). The last three tests of `crates/cosign/tests/custody/dear_markets.rs` now show it, and are expected to fail.
After a jump from 5 to 500 sat/vB, 100 withdrawals cost the reserve 2,286,401 sat, and recycling 100 deposits cost it 3,234,186. At 100 sat/vB, 300 specks of dust cost it 1,847,149.

## Cause

Users are charged once, at the price of that time, and Basalt is paid later. A stranger's dust is never charged at all.

## What we tried

We built each of these and ran a few tests on it. None is on main.

| Cure | What it did |
|---|---|
| Withdrawals wait while their outputs would cost over four times what they paid. | None of the 100 was paid in twelve blocks, although the reserve held 1 BTC. That breaks promise 60. A test of pins in a rising market failed too. |
| Sweeps that nobody waits for pause while the price is over a tenth of `fee_cap`. | The reserve was spared. But `a_market_that_jumps_in_the_middle_of_a_recycle_is_followed` had not ended when we stopped it, after minutes. The vault would stay under old keys while the reserve allows a recycle, against promise 48. |
| Dust is not swept from an address that holds no deposit. | The reserve was spared. But the dust stayed, and so did the retired connectors, against promises 9 and 48. A set with a UTXO left is never safe to forget. |

Charging users again is no option either, since a saved withdrawal is paid for its exact amount, and a credit is final.

So the cost falls on the reserve or becomes a delay, and the promises choose the reserve. The daily limit and the dust budget bound the loss, and the margin earns it back.

## Holding the maximum fee

A later review proposed to hold each withdrawal's `max_fee`, and to refund what its payout does not need. But the user chooses that limit, and a saved withdrawal is paid whatever it chose. The default is twice the fee, so in a jump to a hundred times the price it would cover about one hundredth of the loss.
A limit that the rules force to cover the jump ties up a hundred fees for each withdrawal, and fails at the next larger one. It does nothing for sweeps, which are most of the loss.

No fix keeps all three promises. The fee is bounded when the withdrawal is saved, the withdrawal is paid in the next block, and the market at that block has no bound. Someone else then bears the difference.
