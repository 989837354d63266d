# Three independent tests of release 0.4.0

Three testers had about an hour each on the unchanged programs of 8185d515, with the promises and the known bugs. None lost a saved withdrawal, or paid one twice or out of order. They found nine smaller bugs, and each repeated beside a control that passed.

The machine's load was 50 to 110, where we had meant to keep it under 60, so they ran less than planned. Nearly all networks were small, and none had hostile signers.

| Part | What ran | Finds |
|---|---|---|
| The core | Ten recorded runs under faults, with 592,440 calls and events and 19,442 payments, and 32 unusual foundings | [A lost pause](../bugs/pause-of-a-stopped-signer-is-lost.md), [a doubled limit](../bugs/lagging-chain-doubles-a-spenders-limit.md) and [addresses with no time](../bugs/late-start-gives-addresses-no-time.md) |
| Clients | Three soaks of deposits and reclaims with 1,316 payments, a sponsor over three days, and 6,771 GETs with extreme values | [A blocked reclaim](../bugs/stale-forward-blocks-reclaims.md), [stalled routes](../bugs/waiting-calls-stall-other-routes.md) and [a wasteful sponsor](../bugs/sponsor-buys-recorded-watches.md) |
| Operators' tools | Two recorded runs with 65,009 calls and 2,758 withdrawals, and upgrades, backups, power cuts and an emergency of 14,000 blocks | [A stranded node](../bugs/node-stranded-behind-its-signer.md), [no join in an emergency](../bugs/no-join-in-an-emergency.md) and [a pause that 0.3.0 ignored](../bugs/pause-of-a-stopped-signer-is-lost.md) |

## Leads that nobody has followed

Seen once:

- A separate signer's node was restored during an emergency with shallow reorgs, and raised `snapshot_mismatch`. It did not repeat in 22 tries. It may be [the twin seatings](../bugs/twin-seatings-split-the-snapshots.md).
- Coordinators count paused signers as live, and devices then refused some honest payouts as wasteful. Payments went on.
- With a Basalt block every half second, forwards starved, since signers refused with `BehindOnBasalt`. At 1.5 s they did not.
- `larkspur genesis` took a vault of 20,000,010 BTC, and the simulated Basalt then did not start.
- A node with two devices' keys passes `/readyz`, and seems to use one seat.
- While a stale forward pins a retired set's connector, payouts keep making fee outputs for it.

From reading:

- Since followed: a node that was stopped for over 1,008 blocks [does find unforwarded payments](../bugs/joined-node-denies-a-retired-address.md#tests), unless it prunes or their set no longer guards its keys.
- A sponsor at a node that has joined and prunes buys nothing for the rest of that day.
- Since followed: `redeposit` [exited with 0 while it left payments](../bugs/redeposit-hides-what-it-leaves.md), and `wallet addresses --epoch E --genesis` blamed an honest node. The first is fixed, and the second has other advice.
- The alerts for an incoming device or amendment may fire for old changes while a wiped node replays.
- A device that is away for over 3,024 Basalt blocks while seals have stopped may neither catch up nor join with a pruned server.
