# A genesis in the wrong units

## The problem

`larkspur genesis` accepted `start_ms` in seconds, `share = 100` and `emergency_delay_blocks = 499999999`. Its checks asked whether a network could run at all, and nearly all were lower bounds.
A node with another genesis took the devices' proofs for forgeries, since each signs the genesis hash, and both sides banned each other.

## Ranges

For each setting we listed the units that a founder could mean by mistake: seconds, milliseconds or days for a time, a percentage for a fraction, sat/vB for sat per 1,000 vB, and BTC or millisatoshis for satoshis.
Each range is wide, but excludes the default value in those units. The message gives the value, the range and the unit.

The ranges are in the command and not in `Genesis::check`, because a node must still run a genesis that the release made. A warning would not do, since the file can never be changed.
We did not compare `start_ms` with the clock, because every party must be able to build the same genesis again years later.

Rehearsals shorten epochs and the notice for a new device on purpose, so those two have lower minimums when `speed` is above 1. Some mistakes stay within any sensible range, such as a deadline in hours or an opening price of 200 that was meant in sat/vB.
Only units in the plan itself would catch those, and the released plans have none.

## Peers with another genesis

The handshake now carries the genesis hash, in the same write as the versions, so it costs no round trip. A mismatch ends the connection before any message could seem forged.
Putting the hash into Noise's prologue would have been shorter, but that handshake would fail without either side learning why.

Both sides log the two hashes. The status adds the other hash to its `reason` only while the node has no peer at all, since any stranger can claim another genesis.
