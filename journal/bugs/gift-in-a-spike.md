# Bug: a gift to a set that had left made a whole vault short

## How it showed

An independent attack on [the fix for top-ups](top-up-at-a-low-reserve.md) raised the market to 300 sat/vB for 13 blocks, with a reserve of 0.002 BTC, and paid 1 BTC to an old address whose members had left.
The vault spent 0.02 BTC on fetching it. Back at 5 sat/vB it paid no withdrawal, and raised no alarm. That fix had caused this.

## Cause

We had reasoned that a vault whose reserve is spent has nothing to lose. But a reserve is spent only at the present market. `reserve_low` also counted the gift.

## Fix

A coordinator proposes a fetch for a vault that is not short only if top-ups whose signers are online will pay for it. A handover, a connector or a settlement is never turned into a fetch, so declining one holds none of them up.
`reserve_low` goes by the secure reserve.

The tester suggested fetching only while a withdrawal waits. The stranger can make that withdrawal, and an honest top-up would lie unswept on a quiet network.

## Cost

The chains do not show who is online, so the policy cannot enforce this. At first only coordinators kept to it, and one hostile device could still cause the fetch.
Each device now refuses it by its own view of who is online, as it does [needless fees](../../docs/signing-policy.md#what-devices-also-refuse). Waiting does not lift that, since a spent reserve makes no progress anyway. Five devices' requests do.

Old signers who are online and then refuse to sweep can still leave the vault short. The vault then needs a top-up, which `reserve_low` asks for.

## Tests

We saw `a_gift_to_a_set_that_has_left_is_not_fetched_during_a_spike` fail without the fix.
So did `devices_refuse_to_fetch_a_gift_from_a_set_that_has_left_however_long_four_of_them_ask`. It replaces an expected failure that asked the policy alone, and asks a running device.
The tester's case now passes on real processes, as does its control. Nobody has attacked this fix.
