# A tree in each block, or a snapshot once an epoch

A new node and a wallet's proof both need a block that commits to the state. The Cosmos SDK and Ethereum update an authenticated tree in every block. The other way is to digest the whole state now and then.

[The prototype](prototypes/authenticated-tree/src/main.rs) uses the Jellyfish Merkle tree of the `jmt` crate, version 0.12, with SHA-256. It fills the tree, and then plays a busy day: 2,880 blocks that each change 42 accounts and add 35 references.
Against that it hashes the same number of accounts and a day's references, in a snapshot's pieces.

Both keep everything in memory, and the tree drops old versions at once. That favours the tree, whose reads are random. Each size ran once, on one thread of a busy machine.

| Keys | 100,000 | 1 million | 10 million |
|---|---:|---:|---:|
| The tree: CPU time for a day | 6.0 s | 7.7 s | 14.6 s |
| Nodes read in that day | 807,000 | 955,000 | 1,131,000 |
| Bytes of nodes written | 425 MB | 548 MB | 697 MB |
| Bytes of nodes kept for each key, besides its value | 169 | 166 | 164 |
| Building it from sorted keys | 1.4 s | 14 s | 210 s |
| A proof | 1.2 kB | 1.5 kB | 1.6 kB |
| The snapshot: hashing for a day | 0.005 s | 0.035 s | 0.33 s, by extrapolation |
| Bytes hashed | 8 MB | 51 MB | 483 MB |
| A proof | 3.5 kB | 3.6 kB | 3.6 kB |

The snapshot's times leave out reading the accounts from the store and writing the chunks, and the tree's leave out its million random reads. [snapshots.md](snapshots.md) has the whole cost of a real snapshot, and a second measurement of the tree.

Five years have 193 million keys, counting the references. By these figures the tree would take 32 GB where the whole store should take 10. A new node would build it for about an hour, where it should be ready in two minutes.
Its daily cost also falls on the thread that validates blocks, and alone is several times the 2.5 s in which a day should replay. Leaving the references out of the tree would mend only the size.

So we kept the snapshot. The tree's real advantage is that a proof is of the last block, and not up to a day old. It also does less work in a network with many accounts and little traffic, where a snapshot hashes them all every day.

We had guessed that the tree would lose on disk traffic and be level on CPU time. It lost on both, because each changed key rewrites five or six nodes of up to 16 children.
