# A node threw away a signature that it had accepted

## How it showed

An independent test of the API signed one named withdrawal three times: a low offer that lasted longest, a high one that soon expired, and one in between. All three got 200. When the high one had expired and the fee had fallen, the request stayed `fee_too_low` at the lowest offer.

By reading, the same test suspected that a renewal was lost if it came while an unsealed block recorded the request. That was true. So was a third way: a block that recorded one signature erased the others.

## Cause

A request's other signatures lived in its entry in the mempool, which had room for one, and which was gone once a block recorded the request.

## Fix

The signatures have a collection of their own, `mempool/signatures.rs`. It keeps each one that no other matches in both fee and last height, until the request is sealed or dropped. An expiry and a reorg both take the highest offer that is still valid.

A seventeenth signature is refused with `busy`, and so is one that needs room once the node holds 75,000. We considered dropping the middle one of a long series in silence, but that is the same bug at a larger number. A signature that matches all the others needs no room, and is always taken.

We do not compare a signature of a recorded request with the one in its block, since that would read a block for every resent request. Such signatures can therefore use only half of the room. Beyond that they are not kept, and the call still succeeds, because the request is recorded.

## Cost

At worst the mempool holds 75,000 more signatures, where it held 25,000.

## Tests

In `crates/chain/tests/chain/named.rs`: `the_highest_offer_that_has_not_expired_is_the_one_that_waits_in_whatever_order_they_came`, `a_signature_for_which_there_is_no_room_is_refused_but_not_one_that_beats_them_all` and `a_renewal_from_before_or_after_its_block_takes_over_when_a_reorg_undoes_an_expired_signature`.

## Checked independently

The case that first showed it now holds. Another tester repriced requests on real processes and found no fault, but did not try several signatures under reorgs.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
