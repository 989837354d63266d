# A stranger's dust ended `wallet deposits --wait`

## How it showed

Independent tests paid 330 sat to the vault with a memo for the account, and to one of its expired addresses. Each time the wait failed, and never reported the real payment.

## Cause

The wallet passed over dust only while that was held up at its address. [The earlier fix](wait-follows-dust.md) had left this, since the owner's own mistake must end the wait.

## Fix

The amount tells the two apart. The wallet shows a payment below 32,768 sat that is not on its way to a credit, in any state, and goes on looking. A larger one that cannot be credited still ends the wait. Passing over every such payment would have left a script waiting for ever on its owner's mistake.

## Cost

An owner who loses less than that sees why, but the wait goes on. A stranger who gives up more can still end it.

## Tests

In `product/waits.rs`, `the_wait_outlasts_a_strangers_dust_that_is_lost_in_the_vault` and `the_wait_outlasts_dust_at_an_expired_address_but_ends_with_a_larger_payment_there` fail with release 0.2.0's programs, and pass now. The case that first showed it now holds, with and without its trigger.
