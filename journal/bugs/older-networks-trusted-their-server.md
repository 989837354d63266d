# A false Basalt server emptied a vault that release 0.3.0 founded

## How it showed

An independent test of the known issues gave all nodes of such a network one hostile server. It showed a deposit of 150 BTC that was never made, and the real Basalt then paid 149 BTC. The threat model listed that as an assumption.

## Cause

Release 0.4.0 checks a signature or real work in each block, but only if genesis asks for it, and an older genesis cannot change. Nothing told the operator, and nothing could give such a network a key.

## Options

| Option | Why not, or why |
|---|---|
| A setting for the key alone | The existing blocks are unsigned, so no node could replay them. It would also be off by default. |
| An amendment that names the key | It needs new rules and a sealed block, and a new node reads Basalt before it reads that block. |
| Run, but attest no block with a credit | Seals would stop at the first deposit, long after the upgrade, and nobody would connect the two. |
| Remember the first signed block that was seen | A wiped node forgets it, and a false server would simply never sign. |
| Refuse to start, and take a key with a height | Chosen. |

## Fix

A process with signing keys refuses to start unless genesis or its settings name a key or real work, or the operator sets `trust_blocks`. `signed_blocks` names a key and the first signed height.

The first idea was only to ask for signatures from that height. But a false server can end its chain one block earlier, and show a new node any deposits below. So the books give out no credit, and are not current, until they hold the signed block. A joiner now asks for the signature only on the last block that it reads, which vouches for the rest.

## Cost

The upgrade of an older network has a new step, and going back needs the setting removed. A node that replays such a network reads Basalt up to that height before it can check a Larkspur block. The audit and the wallet still go by genesis alone.

## Tests

`upgrade/block_key.rs` runs the files of release 0.3.0 both ways. `an_older_network_takes_no_unsigned_block_from_the_height_that_its_settings_name` in `books/tests/headers.rs` has the chain that ends early, and `node/src/forgeable.rs` has each setting.
