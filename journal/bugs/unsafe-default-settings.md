# With the default settings, a signer trusted too much

We had noted four weaknesses while [splitting off the signer](../signer-process.md) and [guarding its server's port](../posing-as-basalt.md), and had answered each only with advice. The test of each fix below failed with that fix turned off.

## No proof of work was checked

A node took any block whose hash its server named. It now demands that the hash meets the header's target, and that the target is its parent's. At every 2,016th block the target may become up to four times as easy.
The parent's header proves itself by its hash, and the books take a block only on top of one that they hold, so the rule reaches back to the block that genesis names. We do not compute the exact retarget, since a forger chooses its own timestamps.

We thought of skipping the call for the parent whenever a block has the last target seen. A server could then get an easy target remembered on top of a made-up parent, so the memory goes by hash.

This costs one call at each start and reorg. It prices a false deposit at six blocks' work, and the simulated Basalt's blocks take two hashes each. Testnet's rule of minimum difficulty would be refused.
`a_block_must_meet_its_parents_target_or_after_a_retarget_a_quarter_of_it` tests the rule, and `a_signer_takes_no_block_that_its_server_has_made_up` is expected to fail.

## The node's login could change Core's chain

A node and its signer read the same settings. So the signer now calls `invalidateblock` with no parameter, which does nothing, and refuses a server that answers with that call's help. A 403, an unknown method or a proxy's refusal all pass.
The guide of 0.2.0 already demanded the whitelist. Core logs each forbidden call, so a pass lasts ten minutes. A node that holds its own keys does not ask, since whoever hacks it needs no login.

`a_separate_signer_follows_no_server_whose_chain_its_node_could_change` tests it against a stand-in. Core's answer is from our knowledge of its source, and we have not run it.

## Plain HTTP

Only a separate signer checked who runs a local server, because released settings need not name that user. A node with keys now believes the first user that answers it, and refuses any later stranger.
That covers a port that is taken while Core restarts, but not one that is taken before the node starts. If Core moves to another user, the node needs a restart.
The test is `a_node_with_keys_believes_the_first_user_that_it_finds_at_the_port_and_no_later_one`. It passed when the node's client left the check out, so `no_client_with_keys_writes_before_it_knows_who_has_accepted` now covers that. [Each of these tests fails without its rule.](../checks/seeing-tests-fail.md)

The runbook of 0.2.0 allows plain HTTP to another machine, and a node cannot tell a VPN's address from an open network's. We made a signer refuse it, and a network whose settings named the server by another address than loopback no longer started. So a signer only warns, and `a_signer_refuses_plain_http_to_another_machine` is expected to fail.

## The keys are in the node

This stays, with a warning in the log. `a_device_whose_settings_name_no_signer_keeps_its_key_apart_too` is expected to fail.

We had `larkspurd` start a signer of its own whenever the settings named none, with the old data directory, and keep its own store below that. A network of real processes then started and paid.
But of five independent scripts that follow the released documents, one could no longer copy a data directory, because of the sockets in it. Another got 401 for its override, since only a signer's socket takes an operator's commands. Passing those on would give them to a hacked node.
The two processes also had one user, so the node could still read the key file. Only the operator can supply a second user.

## What an independent attack found

- A server that was stalled for a second at the node's start turned the check of its user off for good, since we took the timeout for a forwarded port. The kernel does tell an unaccepted socket from none, so the node now waits for the first, and never gives up the check.
- A proxy that refused `invalidateblock` with 401, 500 or a lone error object locked the signer out. Only an answer which shows that the call ran does so now.
- The changelog lacked the step for a server that changes its user.

The check of work has since moved into the books, and plain HTTP to another machine is refused. See [checking-headers](../checking-headers.md).
