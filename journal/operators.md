# Knowing what is running

## The operator's port

Behind a proxy every call has one source address, so the public and the health checks shared one rate limit. With eight busy clients at the same address, a node
refused 97 of 100 calls to `/healthz` and `/metrics`. On a port of their own it refuses none, and that run is now a test.

We did not build the alternative, which was to exempt those paths from the rate limit. It would have left them sharing the limits on connections and memory, and would
have given strangers an unlimited route to the replica's thread. The new port serves the whole API too, so an operator's tools need one URL, and can read the status during a flood.

## Roles

A device that was given the wrong key file ran as a follower and reported that it was ready. We considered a `role` setting, but the settings already state the intent:
a device lists itself in `p2p.federation`, and a signer has a signing key. Readiness compares those two facts with the chain. It changes `/readyz` and
`larkspur_ready` only, and not `sync_state`, because such a node's answers are still right.

A member tells only the devices that it signs, and a seat in the public status would have told everyone. So the public port shows a role only on a device.

## Names

Names are local settings, by key. Names in genesis could never be corrected, and names by seat would send the page for a new device to the company that ran the old one.
A name on the chain would add a rule that protects no money. The cost is that operators may spell a name differently, so the alert decides by seat and only displays the name.

## Following the runbook

Two people who had not written the runbook followed it on real processes. Both ran its rehearsal. The second added what that leaves out: upgrades to builds with another release, protocol and
store version, leaving, a lost producer's key, `retract`, a damaged and a wiped store, `announce`, `refuse_coordinators`, an unforced vote, the reserve's three alarms, `fee_limit`, `wrong_basalt`, and a recovery
from a double-spent 20 BTC. These steps failed or misled:

- The top-up in a recovery read `/v1/vault`, which a halted node refuses. The address that `recover` shows also changed within a minute of both reorgs, as Basalt mined the handovers again.
- Nothing said how much to top up. The example's 0.5 BTC ended `reserve_empty`, and left `reserve_floor`.
- After losing a producer's key, advertising without `--replaces` fails for want of a fee. Changing the settings is enough.
- "Upgrade the older one" was wrong for the first node on a new protocol, which is merely `cut_off`. Restarting all nodes together works, and was not mentioned.
- `propose` accepted a used key, which the chain refused only after every operator had restarted for it.

A third followed the rest with 3 of 4 devices: refusing a hostile coordinator, the other causes of delay, releasing an advance, the automatic vote, a theft, `baton_lost`, `baton_off_chain` and
`conflicting_seals`. Copies of the signers' directories made the second history, and compromised copies signed the thefts. These steps failed or misled:

- `audit --signers` named nobody while the vault was short, which is when the runbook asks for it. A theft also shows as `reserve_empty`, whose row said only to top up, and paying just the shortfall resumed nothing.
- A node with `baton_off_chain` from a second sealed history gives every node `conflicting_seals` once it connects. One row then said to wipe it, and the other not to.
- Releasing an advance pointed to routes that a halted node refuses. A memo built by hand works. A halted node cannot be audited either.
- Only devices report `estimates_differ`, and an unreachable Basalt shows as `catching_up`, not as `awaiting_basalt`.

Nobody has followed the steps for systemd, or seen real processes raise `baton_off_chain` over who took office.

## Installing it

At 8fa18e25, `scripts/check-install` passed: the product paid a withdrawal when installed by `cargo install --locked --git` and from the Debian package. That script only unpacks the package, so we also had `dpkg` install it into an empty root
directory, and remove it. It made both users and `/etc/larkspur`, and the installed units passed `systemd-analyze verify`.
