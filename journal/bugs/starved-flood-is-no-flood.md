# On a starved machine, the test's flood is no flood

`a_peer_that_floods_with_harmless_messages_is_dropped` failed twice in our own runs of all the suites, at loads of about 550 and 290 on 32 cores. Its stranger sent gossip until the test's time ran out, and was never dropped.

## Cause

A node charges a peer 100 µs for each frame of gossip and 100 µs for the message in it, and bans the peer once the charges run 20 s ahead of the clock. So a flood of small messages is over 5,000 a second. We had guessed 4,000.

We made the test's failure say how much was sent, and ran it on one core beside three busy loops. It failed in the same way, with 557,710 messages in 180 s, or 3,100 a second.
That is within the limit, so the node was right to keep the peer. The product has no fault here.

## What we did

Only the failure's message has changed, so that the next one explains itself. We considered three other changes, and built none.

- Larger messages cost more units each. The test would then pass without the charge for each message, which is what it guards.
- A lower limit for tests would need a setting that no operator wants, and would leave the real limit untested.
- Banning a peer that merely keeps a slow node busy would ban honest peers whenever the node is starved.

The test therefore needs about half a core.
