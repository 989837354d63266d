# Serving five times the users

## The problem

Users poll and stream while they wait. Release 0.1.0 serves them all from one thread, which also makes the node's calls to Basalt, and each read goes twice through the thread that votes.
That thread also checks every signature. A node holds 512 connections, and every stream carries everybody's withdrawals.

`larkspur bench serving` measures all of this, and checks each answer against what was signed and against what any node had said before the call began.

## The limits of the hardware

| Work | What it must cost | Four cores could do |
|---|---|---|
| A read | One `read` and one `write` on a socket, about 12 µs, and about 8 µs to parse, look up and write JSON | 200,000 a second |
| A signed request | The same, and 61 µs for its signature | 49,000 a second, or 65,000 in batches |
| A status for 10,000 streams | One `write` each | 40 a second |

A fresh read has a second limit. It waits for a roll call that begins after it came, and those begin 10 ms apart. So 500 clients that each wait for their answer get at most 50,000 a second.

## The design

1. All the readers that wait for one roll call share one read, which takes a snapshot. The thread that votes then works once for each roll call, however many there are.
2. A snapshot shares its maps with the replica, and has a read transaction of the store. It is handed out only once the store is synced.
3. The public port gets threads of its own, which also check signatures.
4. A stream can name an account. It then leaves the HTTP library, whose buffers would take most of the 256 MiB.
5. Accounts take turns in a block, so that a long list holds nobody back.
