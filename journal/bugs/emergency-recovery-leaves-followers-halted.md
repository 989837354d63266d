# In an emergency, followers stayed halted after every signer had accepted a loss

## How it showed

Two independent tests, of the core and of the clients, found it on real processes. Too few devices were left to seal, and a deep reorg undid a saved deposit. Every running signer's operator accepted the loss.
Sixty Basalt blocks later the follower was still `halted`, and refused withdrawals. One withdrawal at a device's own port freed it.

## Cause

A node whose operator does nothing waits for the rewind to be final. In an emergency only a payout makes a block final, and none was due. The halted nodes refused the very requests that would have made one due.

## Fix

A device already made an empty payout to end a lock, or to show a settlement again. It now makes one too while its recovery waits for that block. The policy allows such a payout only once the last one's block is final, so there is at most one in six blocks.
We considered aiming it at the rewind's own height. A reorg of Larkspur can move that, so any block above the final one will do, and a second payout follows if the first came too early.

## Cost

The reserve pays for one payout by the emergency leaf, or for two.

## Tests

`in_an_emergency_the_signers_consent_ends_the_alarm_at_followers_although_nobody_withdraws`, in `testing/sim/tests/network/recovery.rs`, never ends the alarm without the fix.

The case that first showed it now passes on real processes, with and without its trigger.
