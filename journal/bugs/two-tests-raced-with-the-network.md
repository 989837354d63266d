# Two tests on real processes raced with their network

Both failed once in a run of the CI on an overloaded machine. The nodes' logs and stores showed that the system was right each time, and that the test had missed the state that it starts from.

- **The dashboard's test** killed two of four devices, and expected the page to say that payments are late. It happened to kill them in the middle of a seal, and the page rightly said that the node cannot tell.
  The test now stops the miners until nothing is left to seal, kills the devices, and starts the miners again. Two tests of the wallet lose their quorum in the same way and now do the same. One of them later failed once too,
  when it killed the devices within a second of the network's start, and the wallet got no answer.
- **`a_withdrawal_that_came_to_wait_and_is_run_again_with_a_higher_maximum_fee_is_paid_once`** needs the next block to bring in a higher price. A restarted miner got the request before it had read Basalt, and recorded it at the old price.
  The devices, which hold the request, are now paused until every miner has read Basalt.

No assertion and no limit has changed. A third test, `another_bitcoin_library_derives_the_address_pays_it_and_reclaims_from_the_documents_alone`, ran out of its 180 s in that run, with about ten busy threads for each core.
It has Basalt sync 1,008 blocks one by one, and takes 23 s otherwise. We left it as it is.

## Checked independently

A tester read both changes, and ran each test once. Both are as strict as before, since only the steps to the starting state have changed. Neither hides a bug: a node may refuse after a quorum goes in the middle of a seal, and a miner may record a request at the price that it has read.
