# A binary for signers, and a credential for every control

There was one binary. A device that guards the vault ran the same file as the lab, so it held 1,100 lines of attacks, a witness forger,
well-known keys and Basalt. One line in its settings, `testing = true`, opened `POST /test/fault` to anyone who could reach the API, and
one call there made the node sign anything. An outside review found this.

## Leaving the code out

The attacks need the private parts of the crates that they attack, so moving them to crates of their own would have meant making those
parts public. They stay where they are, behind Cargo features, and the new package `larkspurd` asks for none of those.

| Release build, with symbols | Size | Symbols | Kinds of test code that the check finds |
|---|---|---|---|
| `larkspur` | 33.9 MB | 70,496 | 11 of 11 |
| `larkspurd`, built alone | 22.0 MB | 47,214 | 0 |

A feature must not change the wire. Gating the adversary's message out of `Direct` would have renumbered any variant that is later added
after it, and would have made `larkspurd` ban a peer that the tested build ignores. Every build keeps the variant, and an honest one reads past it.

## A larkspurd that was not built alone

Cargo unifies features across the packages of one build, so a plain `cargo build --release` makes a `larkspurd` with the adversary in it.

| Option | For | Against |
|---|---|---|
| Fail to compile | Cannot be overlooked. | `cargo build`, `cargo test` and `cargo clippy` of the workspace would all fail. |
| A workspace of its own | Nothing is ever unified. | A second lock file, so the binary that ships could have other dependencies than the one that was tested. |
| Refuse to run | Simple. | The usual build command makes a binary that does not work, and the workspace's tests cannot run it. |
| **Refuse the setting, and warn** | Every `larkspurd` behaves alike, and the tests run the unified one, which is the dangerous case. | An operator who ignores the warning runs a binary with code that it never enters. |

We chose the last. `testing = true` is the only way to the fault controls, and `larkspurd` refuses it in its own code, whatever the features.
Every test feature turns on `vault/testing`, so one constant tells `--version` and the log whether any is in.

## Checking it

`scripts/check-daemon` searches the binary's symbols and text. Such a search passes when a module is renamed or the binary is stripped. So it
refuses a binary with no symbols, and CI also requires it to find every one of its patterns in `larkspur`. CI reads `cargo tree` as well, which
catches a test feature whose code the search does not know. It then plays `all-killed` on that same file: 23 nodes, each killed four times, under
the independent checker.

The search knows only the names that it was given. Reading the remaining symbols by hand turned up `Bars::cut_off`, the partition's code, which
we had left in because it was only ever given an empty set. It is now gated too. What remains is an empty set in the ban list and a clock offset
of zero, with no code that could change them.

## The credential

A token in the settings would have to be chosen, copied and kept out of version control. A cookie file, as in Bitcoin Core, needs none of that. We
expected it to be awkward over several machines, and it was not: each host of `larkspur spread` already works only its own nodes' controls, so
no secret has to travel. The lab reads the cookie before each call, because a restart replaces it.

The path decides whether a route needs the cookie: everything under `/v1/operator/` or `/test/`. An argument in each handler would be more
visible, but a handler that forgot it would be open.

Basalt's controls already had a credential, and we nearly left them alone. But the lab set it to the word `lab`, also when `spread` listened on
every interface, so anyone could have reorganized the chain under a run. Each run now draws its own, in a file that only its owner can read.
