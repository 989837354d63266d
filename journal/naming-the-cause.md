# Saying why something waits

## The problem

Three faults were seen on real processes, and each showed health that the node had not measured.

- With 64% of the weight refusing to sign, the dashboard showed two green quorums while a payment missed 18 blocks. "Who can sign" counted who was connected.
- After a power cut with one device missing, the signers' metrics vanished, so the two alerts for that case could not fire. A node that was not ready left out all that could be stale, although whom it hears is never stale.
- Below quorum, a deposit promised its credit in 46 s for the whole outage.

Looking for more of the kind, we found these by reading:

- Only the set in office was checked for a quorum, although the set that holds the baton signs the payouts, and six older ones forward deposits.
- The status said that a fee was being raised while the signers refused the replacement.
- A pending withdrawal had an expected time however many blocks had left it out.
- With no producer running, no seal is ever late, so all seemed well while nothing was recorded or credited.

## Each signer's last answer

We first meant to note the answers when a signing attempt fails. But an attempt ends as soon as enough have refused, so the signers that had yet to answer would have been blamed as silent, and late answers would have been lost.
`coordinator/answers.rs` watches the messages go by instead, and the code that gathers signatures does not know of it.

It keeps one answer for each signer and duty, since a member without a fee estimate refuses payouts and signs forwards, and one entry would flip between the two. A signer counts as *withholding* only if it has failed for two seconds,
was asked within the last 90, and the transaction is still waiting. Without the first condition every Basalt block would turn the page red, because it makes all signers refuse the proposal that it overtook.

A layer is blamed only if it lacks a quorum without those signers. Only devices ask for signatures, so other nodes say that the signers are online, and no longer show a green quorum beside a late payment.
Any node can see that two blocks have come without a deposit's forward, and says that much.

Invalid signatures count at once, since no race explains them. Our first version asked for two seconds of them too, and never blamed such a signer: most signatures are never checked, so its next answer always cleared it.

## What Basalt rejects

When a device's server refused a signed payout, the status said that signatures were missing. The coordinator now keeps the server's reason once broadcasts have failed for two seconds.
For a forward it must be the same transaction each time, because devices often lose a race with one another's forwards.

## Who is missing

After a power cut no device is ready, and `live` meant ready, so simply keeping the metrics would have reported all 15 as missing. While the ready devices are below quorum, a signer that is connected now counts as live and `waiting`.
The layer's live weight still counts only the ready ones. The released alerts therefore fire `LarkspurQuorumLost` and name the one device that is gone.

A device's `/v1/signers` answers when the node is not ready, and says so in `may_be_behind`. A parameter would have kept the route's old refusal, but the runbook's command would then have failed exactly when it is needed.

## What remains

Each device knows only the answers to its own proposals, so one that is late in line can take a minute to name the cause.
A node that is no device cannot see signers refuse. It used to say that a passed-over payout's fee was being raised, and now says only that the signers must raise it.
