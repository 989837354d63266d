# The wallet did not warn of plain HTTP to a Basalt server

## How it showed

An independent test of the wallet had `check-receipt` take its trusted block over plain HTTP from an address that is not loopback, with no warning.

## Cause

Three places connected to Basalt, and none had the node's warning. They also ignored `--ca-cert`.

## Fix

One function connects, warns, and trusts only `--ca-cert` if that is given.

## Cost

With `--ca-cert`, that file must now hold the Basalt server's authority too.

## Tests

In `product/reclaims.rs`, `the_wallet_warns_before_plain_http_to_a_basalt_server_leaves_the_machine` fails with release 0.2.0's programs, and passes now. The case that first showed it now holds, with and without its trigger. No test covers `--ca-cert` with a Basalt server.
