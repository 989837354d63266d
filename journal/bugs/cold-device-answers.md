# A cold device with a separate signer answered clients

An independent record of clients' calls showed a rebooted device answering while its own status said that it was cold.

## Cause

The routes asked only the node's replica, which has no keys. An informed device tells its peers that it is ready, since it signs for sealed blocks, and its own node is one of those peers.

## Fix

The signer's bulletin says why it would refuse a client, and every checked read and change refuses for that reason, or if the signer is silent.
We did not use the signer's status for this. That is also not ready when the signer has lost only Basalt or the devices, and the node must then go on taking requests.

## Cost

The bulletin has one more field. The node answers up to half a second after its signer could.

## Test

`a_device_with_a_separate_signer_answers_no_client_for_as_long_as_it_is_cold`.
