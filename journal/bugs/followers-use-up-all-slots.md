# Bug: honest followers used up every peer slot

## How it showed

An independent test of the peers ran 19 followers beside five devices, and only the devices could be dialled. Two or three stayed `cut_off`, among them some that had only been restarted.

## Cause

A node had 12 inbound slots, and each follower kept four hosts for good. Our own test with 300 followers then led us to a sibling: a node that knew many unreachable addresses counted its dials to them as peers, and so dialled no host.

## Fix

A full host admits up to 256 guests, which it shares among network groups as it does its slots. A node stays a guest only while it would otherwise have fewer than three peers of its own choosing, and it dials hosts whenever it has fewer.

We rejected simply giving the hosts more slots, because every node keeps one host, and a large network would have filled them all. At first a guest left its newest host. All then stayed at the same three, which filled up, so it now leaves one at random.

## Cost

Peer protocol 6 has one more control frame. A host can have 256 more connections, whose messages wait in the strangers' queue. There is still a limit, which the runbook states.

## Tests

`twenty_followers_that_cannot_be_dialled_all_find_a_place_at_five_hosts` was expected to fail, and now passes. Three tests beside it cover 300 followers, the guests' leaving and their bound.
