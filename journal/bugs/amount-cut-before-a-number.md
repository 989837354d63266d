# `1,25` before a column of numbers was paid as 1 BTC

An independent test of the wallet typed `b,ADDRESS,1,25` under `reference,address,amount (BTC),customer`, and left the customer out. A reader also noticed that `Total,,3,5` passed for 3 under four columns.

## Cause

The row is byte for byte one that pays 1 BTC to customer 25. The wallet chose the likelier reading.

## Fix

It no longer chooses. A row is in doubt if it is just as sound with that comma inside a number and its last cell left out. The address, the reference, or a text that would land in a column of numbers can rule that out.
Otherwise the list is refused, unless a total covers the row. A cut only lowers an amount, so a total that fits bears out all its rows. A total that could itself be cut is always refused.
The same holds for a number before the amount, where `1,250,0.02` under `usd,amount,customer` paid 250 BTC.

We had given up because refusing such rows refuses sound lists. We did not exempt a heading such as `customer id`, or ids of one length, since a typist omits those as easily.

## Cost

An export with a whole number of BTC, or fewer than 1,000 sat, before a last column of numbers is refused, where 0.2.0 paid it. A total, quotation marks, `1.0` or another delimiter mends it.

## Three later finds

An independent attack found that `Total: 2` bore out the rows `1,50` and `1,25`, although it may be their count. Such a figure now bears out nothing, unless it has a unit or stands in the amounts' column.

It also had the sound `Total,,2,190000` refused. That is now taken if the second figure is the sum of its own column. It bears out nothing, since rows that are cut add up column by column too.

Under `name,amount,fee`, the name in `Al,25000,3000` could be `Al,25000`. The row is now in doubt if only that comma has a space after it, or if the other rows leave the last cell out, and if the last cell could be paid.
Without either sign we take it as it stands. It is then a well-formed row like all the others, and any export with a name before the amount and a number after it has those bytes.

The tests are `a_total_bears_out_no_row_if_it_may_be_a_count_or_as_cut_as_they_are`, `a_right_total_may_have_another_total_beside_it` and `a_name_that_ends_with_a_comma_and_a_number_is_not_taken_for_an_amount`.

## Tests

`an_amount_with_a_comma_is_not_cut_short_in_a_row_that_omits_its_last_column` was expected to fail, and now passes. `a_row_that_is_as_sound_without_its_last_cell_is_refused` and `a_total_bears_out_only_its_own_rows_and_only_if_it_cannot_have_been_cut` are new.
Five lists that an older test wanted paid were these very bytes, and now end with a total.
