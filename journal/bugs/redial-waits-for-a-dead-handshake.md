# After a loss of power, a member waited out a dead handshake

One recovery in [the test of real power cuts](../checks/power-and-links.md) had taken 10.9 s, and nobody knew why. An independent test reproduced it. The devices hung for 13 to 23 s while their kernels still accepted connections, vanished without a reset, and came back.

## Cause

A node does not dial a peer that it is dialling already. A handshake that awaits its answer sends nothing, so it drew no reset from the rebooted machine, and lasted its whole 10 s.

## Fix

A dialled socket has TCP's keep-alive, after 3 s of silence and then every second. An open connection sends something every 2 s, so it is never probed.

We could have dialled a second time after 2 s. But a slow link's first dial would then race with the second, and a host takes a second connection for a copy of that node.

| Seconds from a device's start until the members vouched, in five cuts | |
|---|---|
| Before | 6.2, 1.8, 1.3, 7.7, 5.6 |
| After | 1.5, 1.7, 1.5, 1.5, 2.2 |

Each row is one run, on a machine whose load was about 40 to 50. A dial through `p2p.proxy` is not probed.

## Test

Only root can make a socket vanish without a reset. So `a_dial_that_gets_no_answer_is_probed_long_before_its_handshake_times_out` checks only what the kernel is told, and we did not see it fail.
