# An override beside a running copy of the key was lost if its seal came late

**Found by** CI, which refused all the fixes since release 0.4.0 for it. `two_live_copies_of_a_key_do_no_harm_and_the_new_machine_carries_on_alone` had passed three full runs before, and failed in the fourth. Release 0.4.0 has the same code.

**How it showed.** CI kept only the end of the backtrace and the test's time, 126.6 s. The backtrace named the test's last line, so we first read all that a closing run waits for. That was wrong: `#[tokio::test]` gives its whole body the last line's place. The time told more. A wait gives up after 120 s, so this one began 6 s in, when the twins start.

Five copies of the test side by side failed once in about 40 runs, after the same 126 s. The twin's log said that its operator's forced override "takes effect". It then stayed cold for good, because "another running node holds its key", and no status or log said that the order was gone.

**Cause.** The operator names the newest block that is final at some node. If its seal has reached the device, the device becomes warm at once. If the device holds only the block, it takes that as a bound and waits for the seal. But a cold device whose key runs elsewhere forgets every bound at each step, since the other process goes on signing. So the same order worked or vanished, by whether the seal arrived a few milliseconds before it or after.

**Options.**

| Option | Outcome |
|---|---|
| Have the test wait until the twin holds the seal | An operator meets the same race, so the fault would have stayed. |
| Keep a bound that the operator named | The bound would outlive whatever the other process signs, for as long as both run. |
| Leave the order waiting until its block is final or has lost | Chosen. That is the same as if the operator had given it a moment later. If the other process stops first, the order becomes a bound as usual. |

**Test.** `an_override_beside_another_holder_of_its_key_takes_effect_although_the_seal_comes_after_the_order` in `signer` fails without the fix. The test of real processes is unchanged.
