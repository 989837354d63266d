# "I could not look" is not "there is none"

## The problem

Five faults had one cause: a look that failed, came late or covered only a part was reported as if nothing were there.

| What happened | What was wrong | Now |
|---|---|---|
| One `EIO` on a reference's file made the wallet pay a cancelled 0.5 BTC. | `Path::exists` says false for any error. | Only "not found" means absent. `wallet/files.rs` is the wallet's one way to ask. |
| `reclaim --scan=80` succeeded and left 1 BTC from height 70, and `--scan=999999` said that no payment lay anywhere. | The result did not say what was searched. | It names the heights that it read, and fails if it read none. |
| A scan at a Basalt server that lagged succeeded while no node was up to date. | A server that lags looks like one that does not. | It fails unless the owner gives Basalt's height with `--through`. |
| Announcing a late output of a large, partly spent transaction got `not_found`. | Without a transaction index, the node tried only the first 200 outputs. | It searches further, and otherwise asks for `vout`. |
| `deposits --wait` never reported a payment that was saved before its first look succeeded. | That look was taken for the moment at which the command began. | It reads the credits since the block that was final at its start. |

## Choices

We had [left the lagging server open](bugs/scan-at-a-lagging-server.md#what-stays-open), reasoning that to fail would stop reclaims just when the devices are down. That was a wrong guess, because the command can send what it has found and fail afterwards.
The price is that a script which scans without an up-to-date node must now give `--through` to get a zero exit code.

Two places still read an error as absence on purpose, since that is the safe side there. A cached address that cannot be read is derived again, and a founding mark that cannot be read does not count.

## Tests

`a_file_that_cannot_be_read_is_not_taken_for_one_that_is_missing` replaces each of the wallet's files in turn with a link to itself, which gives an error even to root. The other tests are in `slips.rs` and `reclaims.rs`, under `crates/larkspur/tests/product`.
