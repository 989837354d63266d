# Genesis accepted relay limits far above Basalt's

## How it showed

The independent check of [the lower bounds](genesis-outgrows-basalt.md) noted that `replacement_rate` and `max_cluster_size` had no upper ones. We then tried both on the bench of the custody tests, in a market of 5 sat/vB.

- With a `replacement_rate` of 100 sat/vB, which is Basalt's figure in the wrong unit, a late deposit of 30,000 sat was still neither swept nor credited three handovers later. At 1,000 sat/vB, four UTXOs of 1 BTC stayed at the old address too. At 1 sat/vB we saw no harm.
- With a `max_cluster_size` of 1,000 times Basalt's, signers approved a fee of 1.8 BTC for a payout of one withdrawal, one block after the last. At Basalt's own size the most was 184,000 sat. The daily limit still held.

Neither setting can be changed once the network has started.

## Cause

A coordinator offers at least `replacement_rate` for any sweep, and a fee output is sized by the market. So no sweep could be built. And a payout may pay for evicting a quarter of `max_cluster_size` for each block, whether or not there is a pin.

## Fix

Both settings describe Basalt, so `larkspur genesis` and the nodes now accept only Basalt's own values: 100 satoshis for 1,000 vB, and 101,000 vB.

## Cost

Founders cannot allow for a Basalt server that is set to a higher replacement rate than Core 30's. A network that was founded with a higher value of either setting no longer starts without `testing = true`.

## Tests

The two tests with `far_above_basalts` in their names, in `crates/cosign/tests/custody/extremes.rs`, show each harm, and failed before the fix. `founders_and_nodes_refuse_a_network_that_could_fork_or_freeze` has a new case for each setting.

## Checked independently

That was a reading and a rerun of these three tests, and it found nothing. No document, scenario or file in `deploy` sets either value. The figures under "How it showed" were not measured again.
