# A wiped node passed `/readyz` before it had its deposit addresses back

## How it showed

An independent tester found it on real processes. A follower gave out 18,835 addresses, and each of the eight nodes was then wiped in turn, each after the last had passed `/readyz`.
About 3,000 addresses survived. Payments to the others were not forwarded, although they could still be announced or reclaimed.

`larkspur_ready` was also wrong. The alert on it sends the operator to `/readyz`, but it was 1 at a device that failed `/readyz` while it waited for a round to end.

## Cause

Peers hand their lists over at about 500 addresses a second, and all begin at the same end. Nothing told the receiver when a list had ended, so nothing waited for that.

## Fix

A node first sends a new peer its *backlog*, which is what it had when they connected, and then says `AllSent`. After a start, a node fails `/readyz` until it has that word from each device and listed peer.
If it is connected to none, it waits for the other peers. Votes and answers do not wait. The metric and `/readyz` now come from one function.

| What could keep it waiting | What ends the wait |
|---|---|
| A steady flow of new addresses | They are no part of the backlog. They also no longer go ahead of it, which could starve the copies. |
| A full room | A batch that is refused ends the backlog. |
| A stranger | It does not count while a device or a listed peer is connected. |
| A peer that is dead or gone | 30 s without a batch |
| A liar whose list never ends | Two hours. The longest honest lists take about 100 minutes. |
| A peer that connects later | The wait is never begun again, so no peer can make a running node unready. |

## Cost

The peer protocol is at version 4, so all nodes must restart together.

A node cannot tell an old or half-filled disk from a whole one, so it waits after every start. That takes about 2 s for each 1,000 addresses, and about 20 minutes once a stranger has filled the list.
Addresses that are too old count too, until newer ones take their places, so the wait also grows with ordinary use.
A hostile device or listed peer can stretch it to two hours. An address whose only other holder is away for the whole wait comes back only when that holder does, and `/readyz` does not show that.

## Tests

- `a_wiped_node_passes_readyz_only_once_it_has_its_addresses_back` and `a_node_that_has_no_room_for_its_peers_addresses_passes_readyz`, in `testing/sim/tests/network/forwards.rs`. The first fails without the wait.
- `crates/replica/src/replica/tests/addresses.rs` has the stranger, the dead peer and the liar.
- `the_metric_and_readyz_both_wait_for_the_deposit_addresses`, in `crates/larkspur/tests/product/roles.rs`, fails without the wait.

## Checked independently

A tester wrote the first case anew on real processes. Each of the eight wiped nodes passed `/readyz` after 43 to 49 s. Every twentieth of the 18,835 addresses was then paid, and every node knew all of those payments.
With 2,000 addresses of eight signer sets, some of them retired, no node waited longer than 8 s. No peer lied in these runs, and they were made before the node also waited for payments.

The golden bytes lacked `AllSent`. And the test of the metric waited for nothing, because the metric's description matched what it looked for. It now waits for the value, at a wiped node, and then looks for the addresses.
