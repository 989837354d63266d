# An independent test of joining by snapshot

The tester wrote none of it, and had about half an hour on a busy machine. No false state was taken, and no answer would have made a client pay twice. Four faults were found and mended.

## What broke

| Fault | Seen | Repair |
|---|---|---|
| After a join the node started over with the settings that its process had begun with. A test node that was wiped inside a partition healed, joined, and was cut off again for good. A skewed clock or a steered rig would go back too, and the operator's cookie changed. | On real processes. It was still not ready after 180 s. | The injected faults and the cookie last as long as the process. |
| A stream whose cursor lay in the missing blocks sent nothing, not even a status, at a node that called itself ready. Its reader had no reason to ask another. | On real processes. | It says `catching_up` with the reason, as it did for deposits. |
| The replay still waited out its five seconds after every peer had failed the join. | In the simulation, among peers without chunks: 5.2 s until ready, and now 0.4 s. | The failure of all peers ends the wait. |
| A sponsor counts the day's spending from its blocks, so a snapshot from the middle of a day renewed its budget. | By reading. | It buys nothing until it has that day's blocks. |

For the first, reading the settings file again would have been shorter. It would also have applied an operator's half-made edit, and missed a fault that was only injected.

## What held

- **Answers.** A joined follower was held against one that had been there from genesis, in 27 calls and three streams, with two payments, a cancelled reference and a deposit below its snapshot.
  Without the old blocks, each answer was the same, `not_ready`, or a true `reference_used`. With them all were the same, but for which devices had signed a seal.
- **The wallet.** Run again at the joined node, it paid neither a paid reference, a cancelled one nor a paid list again. A receipt and an audit passed there.
- **Kills.** Ten wipes of a device, a member and a follower, with up to three kills at random in the first half second, all joined. Each was ready within 0.4 s of its last start.
- **The lab's judges.** With epochs of 40 blocks, there were 18 joins under load, among them those of all seven devices at once and of one that was wiped inside a partition. Every promise held.
- **In the simulation,** a network goes on making snapshots after every node has joined. A signer whose record is older than the snapshot joins, and so does one whose snapshot a reorg undoes while it is fetched.
  Among honest peers, 28 wipes of networks with up to three snapshots took at most 0.6 s longer than a replay.

## Wrong guesses

- The old store's threads might write into the new one after the swap. They hold their folder by its descriptor, so they cannot.
- A loaded signer has no last seal, and might take that for a founding. Founding also needs a baton that no payout has moved.
- A stream of deposits might move its mark past credits that had yet to be read. It asks the same question as the list does.

## Only read, or left open

- The walk's end, the signing set and the restored seatings were only read. The set that holds the baton at a close can sign a second root until two more elections have closed, and a joiner takes any block's commitment.
  That needs both of its layers and a sealed block, and matters only if two epochs outlast the three weeks in which it guards its keys.
- Each round reads Basalt's last blocks again, for up to 16 peers before the window doubles. A quiet vault makes that slow.
- A joined node warns that a pruned Basalt server must be changed, although it can join from one.
- An override that still waits for its block is forgotten when the node starts over.
- A flood of questions at a serving node, a full disk in the middle of a join, and a network that was amended from release 0.3.0 were not tried.
