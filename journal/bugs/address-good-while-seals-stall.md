# `good_for_seconds` was an epoch too long while seals had stopped

## How it showed

An independent tester found it on real processes. Two of four devices were down for over an epoch, and a node gave out an address with the full figure. When they returned, two sets took office in quick succession. Payments at 85, 90 and 95% of the figure were never forwarded, and had to be reclaimed.

The tester also saw one address in 12 retire 3 s before its 144 s were up, with no fault at all.

## Cause

The node counted only the newer sets that a seal had seated, and not winners who waited for theirs. The figure was also the mean of a lottery, with no time left for the payment to be mined and forwarded.

## Fix

Winners who wait count as a newer set, and the figure leaves one epoch to spare. At real speed the standard deviation of six epochs is 66 minutes.

## Cost

A new address is said to be good for five days, and not six. Payments to it are forwarded for as long as before.

## Tests

`it_is_good_for_an_epoch_less_while_the_winners_of_an_election_wait_for_their_seal`, in `crates/larkspur/tests/product/deposits.rs`, fails without the fix. In the tester's case, the payments at 75% to 95% of the figure are now all credited.

## Checked independently

A tester read the change, and found no way to make the figure too long. A seal can seat only the newest election that has closed at its block, so one waiting set is enough however long seals have stopped.
If a newer election is not yet 12 deep, both can be seated, but the figure already allows for one that closes at any moment. Lapsed sets only make forwarding last longer.

Promise 40 held in the whole runs with seeds 3821 and 3822, whose judge does not test the figure. The first case was not run again for this check.
