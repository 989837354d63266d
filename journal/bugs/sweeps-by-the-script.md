# Bug: with nine members away, every sweep took the script

## How it showed

In [a run with slow devices](../checks/final-figures.md#at-real-speed), seed 9322 swept at 713 vB a UTXO, and had 2,787 left after 58 minutes.

## Cause

Slow devices had nothing to do with it. We played the same seed on release 0.2.0 with fast devices at 20× speed, and got 712.56 vB a UTXO. No coordinator left any signer out.
The recycle ended after seven blocks, which was the least that their space allowed, and every promise held.

That run has only four producer processes, so its six failing pools take two of those down, with half of all keys. Nine of the 20 members were away, with 56 of the weight of 120.
An address has aggregate keys for outages of up to six seats. We derived one with those weights, and it had none for the other eleven members.

## What we tried

We planned for outages of any size. The cover then reached its cap of 1,536 coalitions, up from 1,272, and still had none for those members. On a busy machine, deriving three addresses took two to five times as long, and each address changed.
A higher cap would add 1,365 leaves for each coalition. We did not try that, since slow derivations have [made the baton skip sets](../checks/promise-check.md#seed-9413-at-96155800).

The script is there for just such outages. It costs fees and blocks, and no funds.

## Test

`a_quorum_has_aggregate_keys_although_nine_members_are_away` has that committee, and is expected to fail.
