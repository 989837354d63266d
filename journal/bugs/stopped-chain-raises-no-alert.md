# Bug: no alert fired when Larkspur's blocks stopped

## How it showed

An independent test of the operator's tools stopped all rigs while every signer stayed online. A withdrawal stayed `submitted` for 30 Basalt blocks, and no alert fired.

## Cause

The queue's age counts only recorded withdrawals, and no rule read `larkspur_payments_delayed`.

## Fix

`LarkspurPaymentsDelayed` warns of any delay that a status shows for ten minutes. `LarkspurBlocksStopped` pages when no node's tip has moved for that long. We did not page on the tip's age, because the chain's time lags for about an hour after the producers return.

## Cost

Operators must install the new rules.

## Tests

`rigs_that_stop_are_noticed_although_every_signer_is_online` shows both alerts on real nodes.
