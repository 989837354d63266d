# Two machines with one key

Independent tests of the wallet found two faults. The first is fixed, and the second in part.

## A second watch after a handover

A rerun of `watch` on another machine bought the range again for the new set. We had written that the second machine cannot know. But the node has the first purchase, and the wallet looked only for the present set's.

It now looks through the seven sets before that one too. With `--nonce` it goes on with the purchase that has this nonce. Without, it fails if the newest purchase is another wallet's and it has not shown that as saved, as it does for a payment.
So machines that take turns at the daily purchase must give `--epoch`. `a_watch_that_another_machine_runs_again_after_a_handover_is_bought_once` was expected to fail, and now passes.

## One nonce for two payments

Machine A signs a payment that B's node never gets, or has forgotten. B gives its own payment the same nonce, and A's can then never be made. A's wallet says so, and running its command again pays it once.

B sees the same whether A has signed another payment or the very same one. In the second case it must take that nonce, or the payment is made twice. So no choice of a nonce is right in both, and likewise if two payments are given one reference.

We tried leaving nonces out, with a reference that every machine derives from the payment's terms and from how many like it are saved. We played that on real processes by passing such references with `--reference`.
Between two such wallets, the lost payment was still made, and a repeated one was made once. But when the first machine ran release 0.2.0, its request had a nonce and no reference, and **Basalt paid both**. Any other client that uses nonces would fare the same, so we dropped it.

## Success for the payment that is not made

Without `--wait`, a command ended as soon as its node had the request. We let two wallets reach two nodes at the same instant. With release 0.2.0, both succeeded in four rounds of five, and Basalt paid one.

A payment whose nonce the wallet has chosen now waits until a block records it or it is held up, for at most five blocks' time. In five rounds of five, the loser then failed.
That costs about 30 s. The next such payment had to wait for a seal anyway. The test is `a_payment_fails_if_the_next_block_gives_its_nonce_to_another_machines`, which failed without the fix.

We also built that wait for references and lists, and its test passed. But `pay` then ran for 20 blocks on a list of 300 rows at ten a block, where users are promised an end once the node has every row, and a script that relies on that could not be staged.
Each `withdraw --reference` would also take 30 s. Those collisions need the owner to give one name to two payments, so we took that part out.

We considered two more ways, and built neither. Failing every command whose payment is held up would pass the test, but 0.2.0's scripts rely on its success, and one that took the failure for final would pay again.
Storing the mempool would survive a restart, but not a cut, nor a request that never arrived.

No wait short of a seal is certain, and a payment that is held up may never get one. `no_command_succeeds_for_a_payment_whose_reference_another_machine_has_used` shows that later commands do fail, as they did before.

`a_lost_payment_can_still_be_made_after_another_machine_has_made_one` and `two_machines_do_not_both_succeed_with_one_reference_although_every_node_has_forgotten_the_first` are expected to fail.
