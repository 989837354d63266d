# In an emergency, one liar made a node deny a saved withdrawal

## How it showed

[The independent attack on the anchor](../checks/attacking-the-anchor.md) found it in the simulation. Four of five devices sealed a withdrawal after the deadline. One of them never saw the seal, and was cut off with a liar and with the device that had been down. Their roll calls succeeded.

## Cause

In an emergency a roll call took eight words, but waited for the locks of only five. Five include just one signer of every seal, and that one could be the liar.

## Fix

A word counts only once the node has reached its lock, as it does before the deadline. The bound on liars and replaced machines is now four in both cases.

We knew that cure, and had rejected it because one survivor's open precommit then silences every node. But that silence ends by itself, since [a locked device makes a payout](locked-survivors-silence-the-emergency.md) even if nobody withdraws.
We did not build the other option, which waits for every lock only before a denial. Each route would have had to know which of its answers deny something.

## Cost

If fewer than eight survivors are free of locks, nodes stay silent after the deadline until that payout is buried, which takes about 70 minutes. It used to take four locks of eight. If no payout can be made, as with an empty reserve, they stay silent until one can.

## Tests

`in_an_emergency_one_liar_does_not_make_a_node_deny_a_seal` was expected to fail, and passes unchanged. `nodes_answer_after_the_deadline_although_one_survivor_alone_is_locked_and_nobody_withdraws` shows the silence and its end.
