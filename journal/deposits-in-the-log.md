# Watches and sightings: deposits in the sealed log

## The problem

Basalt does not show whose a payment to a deposit address is until it is forwarded or reclaimed. Release 0.1.0 spread that knowledge by a second replication protocol: copies of addresses, lists of payments, the devices' inventories,
comparisons between devices, and a wait before each report. [Its journal](bugs/29-wiped-node-denies-deposit.md) shows how each repair opened the next hole. It still had these faults.

- A node could deny a payment that another had reported, and a stranger could leave an address on one disk. Tests expected those failures.
- Each report waited 10 to 19 s.
- A wiped node gave null for `paid`, `basalt_height` and `epoch` of every saved deposit.
- A burst of 5,000 deposits made another node refuse a stranger's lookups for 18 s. With 9,000, seals paused.

All of them come from proving absence with gossip. Roll calls already prove that a node has every sealed block, so we put the facts into blocks.

## The rules of the chain

The rejected options here and below were argued, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does consensus check a sighting? | No. Each node judges it alone, and again after a reorg. | Checking it would park a Larkspur block at every Basalt reorg of one block. Waiting for burial would keep a payment provisional for an hour. |
| What names a sighting? | All of its content. | By the output alone, a miner's false sighting would keep out the true one. |
| How does a new node check a payment to an old set? | It derives that set's vault once, and keeps 64 bytes. | A tree in each sighting adds 64 bytes to 106. One tree for each block could be false, and then a true sighting would count at old nodes and not at new ones. |
| How is a theft recorded? | As a second sighting, so that one Basalt block judges any sighting. | A sighting with two heights needs a check in two phases. With no record, a new node must search every later block for the spend. |
| How far ahead may a height be? | Five above the header's buried height, which is the producer's own tip. | The draft allowed 144. A miner could then aim a day's sightings at one future block. |
| How many heights in a block? | Four buried ones, and the five newest without count. | With four in all, four old payments would take the place of any new one. |
| How many sightings? | 256. | At 128, only 15,000 of a burst are recorded before their credits are due. |
| What bounds paid watches? | A price that doubles with each 262,144 addresses of an epoch beyond the first 1,048,576. | Under a cap, whoever fills it first shuts the others out. |
| What does a watch pay? | Exactly the `fee` in the request. | With a maximum, the fee would depend on the state, and neither the index nor a judge could read it from the block. |

## What a node does

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who watches? | Every node. | With a setting, an unconfirmed or provisional payment would show at some nodes only, and the defaults would decide whether any producer watched. |
| How do sightings reach producers? | Four times a second, a node offers its next peer what its best chain lacks. The peer checks that, and offers it in turn. | The gossip for forwards leaves out the payments that cannot be forwarded, and those need a sighting most. Acknowledgements are needless, since the chain is one. |
| Which sightings go first? | The largest, by powers of two, and then the newest. | Basalt carries about four times as much dust as blocks can record, so in order of arrival a stranger could keep any payment provisional. By exact amount, an old backlog would scatter over more heights than a block can name. |
| Which free watches go first? | The node's own and those of its known peers share half of a block, and all peers take turns at the rest. Only each peer's last offer is kept. | A pool with room for strangers is what the release had, and a stranger filled it. |
| What waits for an unjudged sighting? | Answers about its account and its transaction, by two rows on disk that go with the verdict. | Holding up all answers lets one failed read silence a node. We first planned counters on two bytes of each, but 20,000 unjudged payments would then refuse a quarter of all lookups. |
| When is a sighting judged? | When its block joins the best chain, twelve blocks before the seal. | If it were at the seal, each false one would silence its account for one read of Basalt. |
| What about a payment that was mined before its address was indexed? | A node keeps six bytes of each Taproot output of the last 1,008 blocks, and reads again the blocks that match new addresses. | The books' filters are dropped at each handover, and with four bytes a million addresses match most blocks by chance. Reading the whole week again cannot be done for each free watch. |

Watched addresses lie on disk in pages of 64, and memory holds eight bytes for each. We first meant to keep eight bytes and confirm a match by deriving the address. At 55 µs each, as it then was, a block with 20,000 payments would have stopped the voting thread for a second.
Leaving out the confirmation is unsafe at any length, because a stranger can pay a key that merely begins like a watched one. For the same reason the buckets are sorted: a stranger can grind free watches into one bucket, and pay thousands of keys that fall into it.

## What it changed

These are single runs of a test build on a busy machine, with four devices, three producers and two followers at 60 times real speed.

| | Release 0.1.0 | Now |
|---|---|---|
| A stranger's lookups at another node, after 5,000 payments in one block | Refused for 18 s | None refused, and the slowest took 0.4 s |
| Free addresses given out in a second | About 250 | About 850, and none is `copied` until its watch is sealed |
| `paid`, `basalt_height` and `epoch` at a wiped node | Null | The same as before for all 200 that we sampled, and the node was ready in 2.3 s |

## What we found on the way

- The release gave up every waiting payment beyond 16,384, and nothing brought one back. They now wait on disk and return in turn.
- Our first draft had a new node skip the watches of expired sets. Late payments would then go unseen once every disk had been replaced. It now derives them too, newest first, up to about four million addresses.
- A peer takes no word of a theft before it knows the payment, or a stranger could have every spend on Basalt stored. Four old thefts could then fill each offer for ever, ahead of their own payments. So a theft is offered only once its payment is in a block.

## Checked independently

The check was a reading of the chain's rules and of `cosign/src/deposits`, with one attack run on the custody bench. It did not cover the migration, and ran no real processes.

**One attack worked.** An offer looks at the first 512 unrecorded sightings. A theft is newer than its payment and so stands ahead of it, but it was held back until that payment was in a block. With 512 such thefts, a node never again offered
them, their payments, or any smaller payment. Someone with a past set's keys could do that with his own coins, and get them back. A theft now offers its payment in its own place.
`hundreds_of_thefts_keep_out_neither_their_own_payments_nor_a_smaller_one` failed before that.

Four bounds were weaker than the threat model said. We found these by reading and did not run them. The threat model now states them.

| What a stranger or a miner can do | Why we left it |
|---|---|
| Buy a million addresses for each of five expired epochs, for 0.05 BTC. Nodes then drop everyone's older watches, paid ones too. | Such payments are not forwarded anyway, and a scan finds them. Refusing watches for past epochs would only make the attack take two weeks. A second look confirmed that. A watch buys the time for which its set forwards, and nobody can shorten that. Any bound on the rest can be bought up, since a stranger's million addresses look like an exchange's. Keeping every epoch for another week would add 56 MB to each node for each million addresses a day. |
| Name many old epochs in false sightings of one account. A new or upgraded node derives each set before it answers for that account. | It works once for each epoch and node. |
| Reveal large payments at a thousand old heights at once. They fill those 512 places and leave at four a block, so smaller new ones stay provisional for an hour. The payments may be long spent, so one coin can make many. | Forwards and credits do not wait for a sighting, although a feed learns the customer from it. |
| Fill Basalt blocks with dust to deposit addresses. By the sizes of the rows, each of 23,000 outputs costs every node about 830 bytes. | It costs a whole block's fees. |

We found no way to claim another's payment, or to make two nodes give different binding answers beyond the theft that is listed below.

The tests that replaced the release's expected failures compare as follows.

| Expected failure | Its replacement |
|---|---|
| A payment outlasts the loss of every disk. | It is stricter, since it wipes all nodes and not one. |
| Seven devices are behind, and an eighth loses its disk. | It has the same faults. It protects only binding answers, as the design intends, so another node can still deny a provisional payment. |
| Four devices help a node's peers to hide payments. | It had none, so we wrote `nor_is_it_if_four_devices_help_the_nodes_peers_to_hide_it`. As before, four words name what the node has, and four name what no peer gives it. It fails if four words are made to suffice. Four liars together with four devices that missed the seal remain the stated limit of roll calls. |
| A stranger has sent 500,000 addresses. | It is as strict for one stranger. Against many, only a listed peer is protected, which is the stated limit. |

Two stories of recovery failed after this change, and both had rested on the timing of their seed. One made its reorg twelve Basalt blocks after 150 deposits, when only 39 credits were sealed. The other expected a forward in the block after its payment.
That block came after 0.5 s, while the only node that watched the address was still deriving a new vault. The forward followed 0.6 s later. Each story now waits for its condition, and asserts what it did before.

The second also showed a weakness of the simulation's checker, which is now fixed. `Trial::finish` looked for work before the checker had read what happened during a bare `run_until`, so it could overlook the work at a set that it had not seen. It now asks every host first.

## What stays open

- Strangers can take all free watches, and a buyer can raise the price of paid ones for one epoch.
- While seals have stopped, every new payment stays provisional until it is forwarded.
- A node whose Basalt server lacks an old block cannot judge the sightings at that height, and refuses answers about their accounts and transactions until it gets the block.
- After the upgrade, stored addresses enter the log at 32 a block, and stored payments at four old heights a block.
