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

## Calling the devices directly

We then built what we had dismissed as only moving the limit. After a roll call that took 1.5 s, a node that is connected to eight devices also sends its challenges to them, for 30 s and at most every 150 ms. It still asks its relay, and takes whichever answer comes first.
Members are connected to every device, and so are the followers of a small network. Such a node always needs a majority of the words, since it cannot know that the devices which it lacks are out of everyone's reach.

`a_member_and_a_follower_answer_by_calling_the_devices_themselves` delays each message by up to 1.25 s in the simulation. Without the direct calls, a member answered 17 of 40 reads. With them, it and a follower answer all 40.

**Cost.** A device now signs a word for any peer, and charges that to the peer's rate limit. A far node costs each device up to seven signatures a second. No message is new.

## Why the rest has no fix

An answer must count all that any node has said before the question. A device may sign a seal just before the question, so the node needs a word that was signed after it. Without trusting clocks, it knows that only of a word on a challenge that it sent after the question.
A challenge that is sent in advance, and that devices hold for a stated time, gains nothing, since the node must assume that it arrived at once. So a read takes a round trip to eight devices by the shortest path that the node has, and promise 69 allows 3 s.
A follower could have a shorter path only if the devices admitted every node, and they bound their connections.
