# An upgrade must not look like a damaged disk or a forger

A row that did not decode was reported as corruption, and a corrupt store is set aside. That is right for one failing disk. But a build that adds
a field to a row would have made every device that upgraded discard its lock and its pledges, and the seal is safe only while at most six have
done so. On the wire the same change would have made old and new nodes ban each other for malformed messages.

## The store

The version is a line of text in `store/version`. A row would have been neater, but opening the store commits a checkpoint, so reading the row
would already change the files. And a later version's files might not open at all, which looks like damage. The directory is made under another
name and renamed, so no crash leaves a store without a version, and a store that has none can be refused too. The price is that damage to this
one file needs an operator.

A version protects only against changes that someone remembered to number. So the errors are now sorted by their cause:

| What was found | Cause | The node |
|---|---|---|
| A checksum fails, or redb cannot parse its file | One disk | Sets the store aside, and rebuilds it |
| A row passes its checksum and does not decode, or is missing though others refer to it | Software, so perhaps every node at once | Stops, and keeps the store |
| An unknown version, or none | Another build | Stops, and writes nothing |

Changing the decoder's error was not enough. A read that fails looks like a missing row, and the chain reported a missing sealed block as corruption
without asking why it was missing. An undecodable header, or a passing read error of the disk, would still have had the store set aside. The chain now
reports the first failure, and only the code that reads the files can report corruption.

## What a store that is set aside takes with it

The settings file said that all of the data directory can be rebuilt from peers, and the runbook that a damaged store needs no action. Neither was
true of a device's votes, lock and pledges. We considered two ways to keep them, and built neither:

- **Salvage those rows from the damaged store.** It fails when the damage is in them or above them in the tree, and a damaged log gives an older
  record with no sign that it is old. The security argument would have to count the device as faulty anyway.
- **Have a device wait for its operator.** The operator has no better copy. The device would be down for hours and then do the same thing.

So such a device counts as one that has lost its disk. The log line, the runbook and the security page now say so, and say for how long it matters.

## The wire

| Where the version could go | |
|---|---|
| In the status or hello message | Gossip flows as soon as the connection opens, so a peer could be banned before its hello is read. |
| In the names of the libp2p protocols | The usual way, but the listening side sees only a peer that opens no stream, and neither side learns the other's version. |
| In Noise's prologue | A mismatch looks like a failed decryption. |
| **Twelve bytes each way, right after Noise** | Nothing else runs until they agree, and both sides can name the peer and both versions. |

It adds about one round trip to opening a connection, which we did not measure, and nothing to a message. The greeting can never change, so it
already holds a range of versions. Today it holds one. A later build can speak its predecessor's version by widening the range, and the older
build will accept that without being changed. A refused peer keeps calling, so each is logged once a minute, and at most 64 are.

## Pinning the rest

Only the wire and the store had a number. Genesis now has one too, which stands for all that its network writes on either chain. A byte in each request, memo or commitment would have added nothing,
since a network's rules cannot change while it runs. The number is not hashed: a later version takes another tag, which separates the hashes just as well. The hash also seeds the lottery, so changing
it would have changed the run behind every seed in this journal. Keys and the wallet's files got no number, because a prefix or a file name already tells one format from the next.
