# An address was said to be good for six days, however fast blocks came

## How it showed

We found it by reading. With rigs that together have twice the normal hashrate, a new address was said to be good for six days, and would have been forwarded for three.

## Cause

A set forwards for six more epochs, and `good_for_seconds` took each block to last 30 seconds. The lottery's difficulty never adjusts.

## Fix

Genesis lists all the hashrate that there will ever be, so the figure now assumes that all of it is in use. The pace of recent blocks would have given a longer figure, which an idle rig could make false by starting.

## Cost

A network with much idle hashrate names a shorter time than its addresses usually last.

## Tests

`twice_the_hashrate_halves_the_time_for_which_an_address_is_good` in `crates/node/src/http/view/deposit_address.rs`.

## Checked independently

It held, by reading. The figure counts every office after the address's own, so a connector for a skipped set does not make it false. It is an expected time, and a lucky run of blocks can fall a little short of it.
