# What was final at one node was not yet final at the next

## How it showed

Both cases were suspected from reading, and then reproduced.

In an emergency, a device read the Basalt block that settled a payout, and called its withdrawals saved. A follower whose Basalt server had stalled, along with those of five devices, then held a roll call and answered
from before that block. Outside an emergency, the same lag could take back the `final` of a reclaimed deposit.

A node that had just been cut off went on serving `/blocks`, `/blocks/raw` and `/seals/raw` without a seal that another node had shown. On an open stream it also sent new `status` events that said `ready`.

The scenario `emergency-devices` had once failed by 29 ms, on a provisional `paid`. That run was from before there were roll calls, when nothing made a node wait for a block that another had read. Its record is gone, so we could not trace it further.

## Cause

A seal cannot exist without the devices' knowledge, so asking them finds it. A Basalt block needs no device. A node could report what that block had made final before any device had read it, and in an emergency the next node asked only five of the 15.

The three lists and the later events of a stream had no roll call at all.

## Fix

A device's word now counts only if its Basalt height is at least the node's own when the roll call began, and still at most the node's own when it ends. A roll call needs eight such words, in an emergency too, although the node need
then hold the seals of only five. Two roll calls therefore have a device in common, and the later one cannot succeed at a lower height. If a node reads a Basalt block during a call, it holds its answer back for a second roll call
(`node/src/http/roll_call.rs`). This is the write-back of a majority register, with the devices' own reading of Basalt as the write.

We went through every route and event:

| Answer | Roll call |
|---|---|
| The queue, requests, accounts, quotes, deposits, searches, the vault, signers, committees, `/status` and `/readyz` | As before. |
| `/blocks`, `/blocks/raw` and `/seals/raw` | New. `?even_if_behind=true` waives it, for tools that want one node's own fork. |
| A stream's `saved`, `paid` and `confirmed` events, and a changed status that says `ready` | New. Its `deposit` events had one. |
| `nonce_used` | New in an emergency. Otherwise it rests on a seal, which the next node's roll call finds. |
| `/election`, `/history`, `/metrics`, the operator's routes, and a status that is not `ready` | None. They describe the node itself or its past, or say that they are not final. |

Two limits remain. One device that lies about its height can be the one that two roll calls share, if the node's own server lags too. And with thresholds of 3 and 2 of 4, two roll calls need share no device, so an emergency there still rests on the node's own
server. To ask for three would silence every node in just the emergency that those thresholds are for.

## Cost

In an emergency, answers need eight devices where five used to do. With five to seven, when nothing can be paid either, nodes say `not_ready`. So does a node whose Basalt server is ahead of those of eight devices.

A call that arrives after the node has read a Basalt block, and before the devices have, waits for a retry of up to 250 ms. A node with an open stream holds up to ten roll calls a second for its status. No format has changed.

## Tests

`no_node_denies_a_settlement_that_another_has_reported_however_many_basalt_servers_lag` in `sim/tests/network/stale_basalt.rs` failed before the fix. So did
`nor_do_they_deny_its_seal_in_their_lists_of_blocks_and_seals_or_on_an_open_stream`, on real processes, for all four of its routes. The scenario `emergency-devices` passed the independent checker in one run.

## Checked independently

The rule held for crashes and lagging servers. On a release build, `lagging_emergency` with seed 3713 gave no stale answer in 28,653 checks, where it had given 417. Promises 12 and 15 held. Only promise 7 was reported, [as before](../checks/promise-check.md).

We also tried to make nodes fall silent. In `a_minority_of_devices_that_lag_on_basalt_keeps_no_node_from_answering`, Basalt's blocks come 1.5 s apart on average, hosts take up to 300 ms to fetch each, and the servers of seven devices have stopped.
A device and a follower answer every call for 20 blocks. A lie about the height does no more than such a server does, since the word is left out.

On real processes we polled all 23 nodes of `pins-steady` for 65 s at 200 times real speed, on a busy machine. All 11,353 calls were answered, half within 18 ms and the slowest in 0.66 s. In another run of it, one node
said `not_ready` to 4 of 13,022 submissions, within 51 ms. We did not trace why.

The second roll call now has unit tests in `node/src/http/roll_call.rs`. The rule for `nonce_used` has `a_nonce_that_only_basalt_has_settled_is_called_used_only_while_eight_devices_bear_that_out`, on real processes. With the two rules taken out, a test of each fails.

### What is still open

Both limits above are real, and each now has an expected failure in `stale_basalt.rs`. The first needs no liar: a device whose machine is restored together with an old Basalt server takes back its height just as well.

No rule closes them while an emergency quorum is enough for answers. Devices A to H tell one node that they have read a block, while the other seven are out of reach. That node must answer, since it cannot tell this from an emergency. Then H and those seven
tell another node, whose server lags, that the block before is the newest, while A to G are out of reach. That node must answer for the same reason. Even if it does hear A to G, they are only seven, and if their word could stop it, seven liars could stop every answer.
Of four devices, two are an emergency quorum, so there the two groups need no H. We built nothing for either case.

Those tests at first depended on the order of messages. A poll that was already open brought one more block to some of the stalled hosts and not to others, so that in two of twelve shifted runs they stopped at different heights and nobody answered.
They now all stop at the next block. With the same assertions, the three tests that share this staging gave their expected results at each of eight starting times.
