# Moving the attacks out of the replica

## The problem

`replica` and `join` held 1,200 lines of attacks behind a feature. They could read every private part of a node, and `replica` depended on a crate in `testing/`.
The feature also changed the wire: a build for tests decoded the adversary's messages, and would ban a peer for a malformed one, while the product skipped them.

## The options

| Option | What it takes | Verdict |
|---|---|---|
| Leave them. | Nothing. | We chose this [twice](daemon.md), guessing that the attacks [reach into most of the replica](five-crates-for-custody.md). The guess was wrong. They read the chain, custody, the signer and four facts about peers, and only the selfish miner writes anything. |
| Make the replica's `Context` public. | Its keys, peers, outbox and all that they name become public too. | Not built. The product's interface would be shaped by its tests. |
| Wrap the replica from outside. | No hook, but the simulation's and the node's drivers must hold the wrapper, and the selfish miner must replace the honest one in the middle of a step. | Not built. |
| One trait and a view. | `Intruder` has three methods: it sees events, rewrites actions, and may mine. `Inside` is what it can read. | Chosen. |

## What it cost

`replica::wire` is now a public module, since an attack must decode and forge messages. The adversary's own messages are opaque bytes in every build.
`node` and `server` depend on `testing/adversary` under their feature `faults`.

Some test code stays in the shipping crates, because no narrow hook would serve: the bugs that are planted in the chain's executor, a signer that gives up its keys, the forger of witnesses, and the controls that cut a network or slow a disk.

## The circles

Nineteen groups of sibling modules imported each other. Most were tied by one constant or one small type, which moved down to the module that both import.
The largest two had ten files in `join` and six in `deposits`. The second needed a real cut: `records.rs` both defined the rows and wrote them, so its writers are now `arrivals.rs` and `uncredited.rs`.

We left the imports between a module and its own children, such as a type whose methods are spread over a folder.

## How we checked it

The simulation gives each run a fingerprint. Seeds 0 to 11 have the same fingerprints before and after the moves, and the simulation's tests of hostile nodes and rigged elections pass.

We also searched for code that is written twice and for public items that nothing names. The first search found little but like-shaped declarations and five copies of a three-line function that locks a mutex, which we left. The second found nothing.
Two of the patches in `scripts/removals/` had already stopped applying, which nothing in CI notices.
