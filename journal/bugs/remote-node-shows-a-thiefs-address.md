# A remote node could show a thief's deposit address

## How it showed

It was a documented limit. An independent test served a network of its own over HTTPS. The default wallet showed its address with exit code 0, and `--json` had no note.

## Cause

Without a genesis file the wallet took the vault's address from whichever node it was given.

## Fix

`check_vault`, which every address passes, believes only a node on this machine. Any other needs the walk from a genesis file. There is no flag to waive that, since a tunnel serves whoever owns the node.

## Cost

A wallet on another machine than its node needs the genesis file and a Basalt server, or a tunnel.

## Tests

`a_node_on_another_machine_gives_no_deposit_address_that_the_wallet_cannot_check`.
