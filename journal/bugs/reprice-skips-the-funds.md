# Repricing an expired request took another payment's money

An independent test of the wallet suspected this from reading. An expired request's money is free for other payments. `reprice` signed it for another day as if that money were still set aside, so a payment that was held up could lose its own.

`reprice` now checks the funds of an expired request as for a new one. That costs a few calls. `a_request_that_has_expired_is_not_repriced_with_the_money_of_a_later_one` shows it.

## A higher fee did so too

A later test of the clients held up two payments that together took the whole balance, and repriced one. That succeeded, and left too little for the other. So did running the first command again.

Both now check that what a higher fee takes is free. The money that the earlier signature may spend always counts as the request's own, and the refusal says that this signature stays valid.
Our first fix also refused a plain rerun, which by reading could then not send a lost `withdraw all` again. Without `--max-fee`, such a rerun now keeps its earlier fee.
A rerun that raises the fee makes a few more calls. `a_higher_fee_does_not_take_the_money_of_another_payment_that_is_held_up` failed without the fix.

An independent attack then ran two `reprice` commands at once, and both succeeded. That stays open, and has had no attempt. The check under the outbox's lock knows other requests by their ids, so it would also have to notice a higher fee.
`two_commands_at_once_do_not_raise_two_fees_with_the_same_money` is expected to fail.
