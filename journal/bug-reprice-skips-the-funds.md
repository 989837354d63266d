# Repricing an expired request took another payment's money

An independent test of the wallet suspected this from reading. An expired request's money is free for other payments. `reprice` signed it for another day as if that money were still set aside, so a payment that was held up could lose its own.

`reprice` now checks the funds of an expired request as for a new one. That costs a few calls. `a_request_that_has_expired_is_not_repriced_with_the_money_of_a_later_one` shows it.
