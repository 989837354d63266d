# A Basalt server that lacks an old block leaves deposits `not_ready`

This bug is open. We noted it when we [put deposits in the log](../deposits-in-the-log.md).

## Cause

A node judges each sealed sighting by the Basalt block that it names, and keeps no blocks itself. If none of its servers sends that block, it refuses answers about the sighting's account and transaction. It goes on asking, and other accounts are not held up.

## What we tried

We built two cures, and ran each on the custody bench with one true sighting and one that overstated a payment of 0.004 BTC.

| Once the server has failed | What it did |
|---|---|
| Pass the sighting over. | The node was sure of the account, and denied the true payment. `only_the_account_and_the_transaction_of_an_unjudged_sighting_wait_for_basalt_also_through_a_restart` failed. |
| Believe the sighting. | The node showed the false payment as 1 BTC, and not as provisional. Any miner can record such a sighting. |

Both turn a refusal into a wrong answer, so we kept neither. Looking up the output would settle only a payment that is still unspent, and most are forwarded in the next block.

A peer could send the block, since its hash vouches for it. That is sound, and we have not built it. It needs a new message of up to 4 MB, with limits so that strangers cannot use it to load a signer's Basalt server. [A second server](no-failover-for-lesser-calls.md) already does the same job.

## Test

`a_node_whose_basalt_server_lacks_an_old_block_lists_the_deposits_in_it` is expected to fail. It runs a simulated network whose other nodes have the block.
