# A forward between two pages hid a deposit

It was a known limit, and an independent test showed it on real processes. Two payments were `received`, their forward was mined between a client's two pages, and the list ended with one of them.

## Cause

A payment is listed at its own height, and from its forward on at the forward's, since a credit knows no other. So it moved up past the reader.

## Fix

A cursor has one more bit, which is set once a payment below it waits for a forward. A page from such a cursor also lists a moved deposit at its old place.

Listing both places always would have repeated deposits at every page's end, even in a quiet account. Starting over at each forward would never let a busy exchange finish. Putting the first page's Basalt height in the cursor would be exact, but a JavaScript number has only two bits to spare.

## Cost

While a payment waits below a cursor, later pages can repeat deposits whose payment and forward lie on both sides of a page's start. Clients already had to skip repeats. Each page looks at up to 256 of the account's uncredited deposits.

## Test

`a_forward_between_two_pages_takes_no_payment_past_the_reader`.
