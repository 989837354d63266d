# Tests that failed by chance

## The problem

Five whole test runs in a row each failed a different test on real processes, and each of those tests passed when run alone. One log had kept only the test's name.
`scripts/test-suites` now repeats a failed suite's report at the end of its output.

## How we found the causes

Running a test alone shows nothing, and nor did 32 runs, 16 at a time on 16 cores. What worked was 32 copies at once on eight cores, with the logs of failed networks kept, and whole suites in a loop beside other work.

| Test | How often | Cause | Repair |
|---|---|---|---|
| `lists::each_row_is_paid_once…` | 3 of 128 | Killed devices came back cold. Another test's `keygen` had deleted their anchors as expired. | The product: it never deletes an anchor that is locked, and reads the clock after the file. |
| `floods::long_answers_and_event_streams…` | 2 of 21 | An honest upload was evicted for an age that was the node's own delay. | The product: [uploads compete only with uploads](../connection-limits.md#an-honest-upload-was-evicted-on-a-slow-machine). |
| `reruns::withdrawing_all_under_a_reference_succeeds…` | 1 of 5 suites | A rival was recorded between the wallet's offer and its look, and `--wait` ended with "no such request". | The product: the wallet offers the request again, and so hears why. |

All three were faults of the product, and each has a test that stages it and failed before the repair. The first could hit a real machine on which a key is made while a node runs.
An anchor looked expired in two ways: it was filled with zeros before its first touch, and a touch that fell between reading the clock and reading the file seemed to come from the future. We did not tell the two apart.

## Wrong guesses

- By reading, we blamed the first on its staging, since the wallet's plan prints the same tally that the test waited for. That race exists, and the test now waits for delivery's own line, but no run showed it.
  We cannot prove which of the two failed the run whose report was lost.
- We blamed the second on the API's new threads. A device has only one.

## Stories that depend on their draw

A seeded story never fails by chance, but any change in the number of messages makes a new draw. About four of 330 stories then fail, mostly because their staging held for one draw only.

`a_hostile_minority_adds_some_seconds` failed so, and we first spaced its Basalt blocks. That hid a real fault: devices gave way to a wasteful payout after two quick blocks. With that mended, the story passes unchanged.
Its limit of 3 s is still no bound that the system has. Before that repair, 22 draws had longest waits of 2.5 to 5.1 s, and four devices that say they are signing [get 6 s](../hostile-hour.md#what-is-left).
A shorter wait for each later device would bound it, but on starved machines more coordinators would then step in at once. We [later did that](../peak-hours.md#four-hostile-coordinators-in-a-row) for the first four only, and 12 draws then had at most 1.7 s.

## A payout with two right bids

`when_the_market_jumps_from_5_to_450_in_mid_recycle_payouts_and_sweeps_are_bumped` failed once in CI, at a line that demanded a bump to under 500 sat/vB and did not print the rate.
That bound was older than [the sweeps' lead](../rising-recycle.md), which a payout must beat. A leader that bids before it has heard the others' new estimates pays 459.128 sat/vB, and one that has heard them pays 525.128.
We saw the first in each of three runs, and the second in both runs in which we added a withdrawal six seconds later. The test now accepts those two bids, each within 1 sat/vB, and nothing between.

An independent reading confirmed that the reports allow only those two bids. While five devices still report the old estimate, the band holds the lead to 422.8 sat/vB, which is under the first bid. With fewer, it is the full 525.
It also found two ways in which a correct product could still fail the test on a busy machine. Neither has been seen in a run.

- A device that steps in for a slow leader can replace 459 with 525. The test would then wait for ever for the status to name the first bump. It now waits for the newest payout, and checks both.
- With slow signers a coordinator uses the script, and may price it for more members than then sign. Each missing signature saves 16 vB an input, which lifts the rate by a few sat/vB. The test now checks the rate on the size that was priced.
