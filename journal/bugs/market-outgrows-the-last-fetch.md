# Operators had to pay twice if the market outgrew the fourth fetch

## How it showed

[The fix for overtaken top-ups](43-overtaken-top-up.md#only-fetches-count) stated it as a cost, and a review of known limits counted it as a bug. In our test the old set is away while the market goes from 5 to 400 sat/vB, and then signs only by the script.

## Cause

Each fetch paid for the price of its day, the fourth too, although none could follow it.

## Fix

The fourth is priced at `fee_cap`, within the same budget. No payout is made above that rate, so no fifth could have been larger. A sweep returns what it does not need.

We first meant to allow further fetches while the last fee output lies unspent, and the earlier idea was four more for each recovery. Both break the promise of at most four payouts an address, and the second does nothing within one recovery. We built neither.

## Cost

Stolen keys or five hostile devices can burn a larger fourth fee output. The bound is still a twentieth of the top-up.

Operators still pay again if the address's keys are gone or burn the fee outputs, which loses the top-up itself. They may also have to if a fifth top-up goes to that address after four have been fetched.

## Test

`a_top_up_is_enough_although_the_market_outgrows_four_fetches` fails without the fix, because no withdrawal is paid.
