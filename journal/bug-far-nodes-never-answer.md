# Far from the devices, a node never answered

## How it showed

An independent test of the core put a round trip of 1.6 s between all nodes. Seals went on, but a follower said `not_ready` for all of 120 s.

## Cause

A node that is no device needs two round trips for a roll call, and a read waited a fixed 3 s.

## What we tried

We let a read wait twice as long as the newest answered roll call took, between 3 and 8 s. The case then passed on real processes.

But promise 69 says `not_ready` after 3 s, and clients that set their timeouts by it would lose their turn at another node. We had reworded that promise to fit, and undid both changes.

No answer can be both fresh and that quick while a roll call takes longer. A node that asked the devices itself would need one round trip and not two, which only moves the limit. The refusal is true, and a nearer node answers.

## Test

`a_node_whose_roll_calls_take_over_three_seconds_still_answers` is expected to fail.
