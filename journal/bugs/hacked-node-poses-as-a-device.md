# A hacked node could speak for any device, and a restart revoked no hot key

We had recorded both as limits, of [the separate signer](../signer-process.md) and of [the hot key](../slow-devices.md). The story of the hacked nodes even demanded that some waste was signed.

## Cause

A signer took its node's word for who had sent a proposal or a fee estimate. A certificate named only a term, so all of a device's hot keys in one day were equally good.

## Fix

A device signs each proposal, request for nonces and report with its hot key, together with its Basalt height. A receiver drops one that is unsigned, from an earlier term, or over six blocks old.
Answers are not signed, since a false one only spoils a session, as dropping it would.

A certificate now names its process's start, as the record's identity and its count of writes. A node that has seen a start refuses the earlier ones of that identity.

## What we rejected

- **Ordering certificates by a clock, a counter or a seal's number.** Each can go back with a wrong clock or an old disk, and the device would then have revoked the key that it uses.
- **Believing the certificate that was seen last.** A thief could then revoke the honest key.
- **Revoking at a reboot.** We built that: a device that became warm also revoked the history on its disk. An independent attack then started a spare from a copy of a cut-off device's disk, stopped it, and let the first machine return. That one passed `/readyz`, but its words counted nowhere. A reboot looks just like such a spare, so we took the rule out. Only a copy of the anchor too can still do that, until the first machine restarts.
- **Some grace after a term ends.** We promise that a copy is useless from then on.

## Cost

A word grows by 16 bytes, and a coordinator's message by about 190 bytes, one signature and one check at each receiver. We did not measure the time. A message that crosses a change of office or a multiple of 144 blocks is lost, and its session times out.

A node that hears only the thief cannot know of a restart, and a node forgets revocations when it restarts itself. A device that loses its anchor revokes nothing, and nothing revokes the key of a process that never became warm.
A node that is hacked together with a hot key can still have waste signed in that device's name.

## Tests

`nodes_that_send_their_signers_every_attack_in_an_honest_devices_name_get_nothing_signed` and `a_restart_revokes_the_earlier_hot_keys_at_a_node_that_has_heard_the_new_one` both failed with their checks turned off.
The old story keeps all its demands, and now gives the thief the hot keys. `a_restart_revokes_a_hot_key_at_a_node_that_hears_only_its_thief` is expected to fail.

## Two stories that had passed by luck

Signing changed the draw of the stories with slow keys, and both about a payout of over 720 inputs failed. With signing turned off, the one that allows 80 s also failed in four of seven draws. A trace showed two causes.
It counted the waits of all earlier withdrawals, one of which was 184 s, in a long wait for a Basalt block. And a small payout was mined while its large replacement was being signed. The keys finished that void payout before they began the next, so it took 146 s.

The stories now mine earlier payouts at once, and count from the block before the large one. Their limits are the same, and they passed five of seven draws. We did not trace the other two.
The old staging, which counts every wait, is now `no_withdrawal_waits_longer_although_earlier_payouts_stay_pending`, and is expected to fail. Dropping the void payout at once would not meet its limit, since 38 s had been spent on it. We take the 184 s for a replacement that waited for more payments, but did not confirm that.
The old demand of the story that allows 190 s, and the draws in which a payout misses 80 s alone, are expected failures too.

A later check [took the fix out again](../checks/seeing-tests-fail.md), and lists what then failed.
