# Two machines with one key

Independent tests of the wallet found two faults. The first is fixed, and the second stays open.

## A second watch after a handover

A rerun of `watch` on another machine bought the range again for the new set. We had written that the second machine cannot know. But the node has the first purchase, and the wallet looked only for the present set's.

It now looks through the seven sets before that one too. With `--nonce` it goes on with the purchase that has this nonce. Without, it fails if the newest purchase is another wallet's and it has not shown that as saved, as it does for a payment.
So machines that take turns at the daily purchase must give `--epoch`. `a_watch_that_another_machine_runs_again_after_a_handover_is_bought_once` was expected to fail, and now passes.

## One nonce for two payments

Machine A signs a payment that B's node never gets, or has forgotten. B gives its own payment the same nonce, and A's can then never be made. A's wallet says so, and running its command again pays it once.

B sees the same whether A has signed another payment or the very same one. In the second case it must take that nonce, or the payment is made twice. So no choice of a nonce is right in both, and likewise if two payments are given one reference.

We tried leaving nonces out, with a reference that every machine derives from the payment's terms and from how many like it are saved. We played that on real processes by passing such references with `--reference`.
Between two such wallets, the lost payment was still made, and a repeated one was made once. But when the first machine ran release 0.2.0, its request had a nonce and no reference, and **Basalt paid both**. Any other client that uses nonces would fare the same, so we dropped it.

`a_lost_payment_can_still_be_made_after_another_machine_has_made_one` is expected to fail.
