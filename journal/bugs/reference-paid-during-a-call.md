# A client called a reference cancelled that had been paid while it waited

## How it showed

An independent tester found two faults of `examples/exchange.py` on real processes, and read the first in the wallet too.

1. A worker's node went down. Staff cancelled the worker's nonce at another node, and paid the reference by hand under the next. When the node came back, the worker raised `Cancelled`. An exchange that refunds on that would pay twice.
   `wallet withdraw --reference --wait` ended as cancelled in the same way, and advised a new reference.
2. A worker's nonce had gone to another payment, and staff had ordered the reference under the next one. They cancelled that just after the worker had read it. The worker signed the reference a third time, and it was paid.

## Cause

1. Both clients asked for the reference before they sent their request, and not again when they learned that it was dead.
2. The example kept [a later request in its row](reruns-after-a-cancellation.md#checked-independently) only if its own nonce had been cancelled.

## Fix

When its request is dead, for either reason, each client asks for the reference again, and goes on with a request that has it under another nonce. The example also goes on with one that it read earlier in the call.

## Cost

A dead request with a reference takes one more call.

## Tests

These tests in `crates/larkspur/tests/product/reruns.rs` fail without the fix, and both of the tester's cases now hold:

- `the_python_example_does_not_call_a_reference_cancelled_that_was_paid_during_its_call`
- `a_run_that_waits_does_not_call_a_reference_cancelled_that_was_paid_meanwhile`
- `the_python_example_does_not_pay_a_cancelled_reference_because_its_own_nonce_was_lost`

## Checked independently

Another tester found four gaps, with a proxy that only delayed calls. None paid a reference twice. All four cases now hold, and the first three have tests that fail without their repairs.

- The example followed a late answer back to a nonce that was lost, and then paid a reference that had been cancelled. It now follows an earlier answer only to a higher nonce (`the_python_example_does_not_pay_a_cancelled_reference_because_an_answer_was_late`).
- The wallet asked for the reference and then for the cancellation, and missed a payment in between. It now asks in the other order (`nor_does_a_run_that_starts_just_before_it_is_paid`).
- The fix itself let the wallet sign anew if the later request was cancelled just after it had been read. The wallet now keeps that request first (`a_run_whose_nonce_was_lost_does_not_pay_a_reference_whose_next_request_it_saw_before_that_was_cancelled`).
- The wallet missed a request under a lower nonce, which staff had signed against the API's rules. Any other nonce now counts.

A third tester ran those four cases again on real processes, with the repairs. No client paid a cancelled reference, or called a paid one cancelled.
One of the six timings of the third case no longer plays it. The wallet has raised the later request's fee by then, so the cancellation is refused as too late, and the reference is paid once.

That tester then made 34 more runs of the wallet and the example, in which staff cancelled, paid or took nonces before chosen calls. None paid a reference twice, or called a paid one cancelled.

One attack worked, three times out of three. Two machines ran `wallet withdraw all` with one reference, and the first one's request was late. The second offered a higher maximum fee, so it signed another amount under the same nonce, and that was paid.
The first run then failed for good, and said that its payment was not made and never would be. Run again, it showed the payment. With equal fees, both runs succeeded. The wallet had looked for the reference only under other nonces.
It now goes on with any other request that has the reference. `withdrawing_all_under_a_reference_succeeds_if_another_machine_has_done_so_under_the_same_nonce` fails without that, and the tester's case now holds.

A fourth tester read that last change, and found no way to make it pay twice or loop. The wallet starts again only after the node has shown another request with the reference, and then goes on with that one, or refuses because it is another payment.
The node prefers a recorded request to one in its mempool, so the dead request cannot hide the one that was paid. Promise 29 held in the whole runs with seeds 3821 and 3822. The case of the two machines was not run again for this check.
