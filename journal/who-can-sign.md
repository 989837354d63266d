# Who can sign

## The problem

An operators' evaluation paused five of 15 devices, and in another run took their Basalt servers away. Payments stopped, while every other device showed 15 live, and neither alert about the quorum fired.
A halted network showed two green quorums. The cause was one word with two meanings: `live` was the coordinator's list of peers worth asking, and the API reused it for "can sign".
The coordinator's list is right as it is, since a paused signer still signs sweeps and forwards, and a halted one some forwards.

## The options

| Option | Why not |
|---|---|
| A hindered signer advertises `CatchingUp` | The state confirms other nodes' chains and chooses signers, so a pause would stop sweeps. It gives no reason either. |
| A field in the status | Release 0.3.0 bans the sender. |
| New gossip | Release 0.3.0 does not relay it, and members must be known only to devices. |
| Only the signer's own word | A signer of 0.3.0 has none, and a fault that nobody foresaw has none either. |
| Only watching the votes | It takes minutes at real speed, and names no cause. |

The last two are used together, in `replica/src/hindrance.rs`. Every signer has a link of its own to every device, so a new kind of direct message needs no relay.
It is sent only while there is a hindrance, so a healthy network sends no more bytes than before. It carries the timestamp of the status that follows it, and the next status without one takes it back, so nothing has to expire or be acknowledged.

A device also counts the turns that each signer misses. A member has one at each block that reaches depth 12. A device has one at each seal, and in each round in which the watcher itself voted for a statement.
Counting repeats of a vote was rejected: in a round that is stuck for lack of a quorum, a sound device that had voted nil would be blamed. Six turns and five seconds are guesses with room to spare.
In an emergency the count is ignored, since a payout needs no votes.

One run had five devices with separate signers at 100 times real speed, of which three devices and all members ran release 0.3.0. No node banned another.

| Event | A new device named the signers after |
|---|---|
| Nothing, in 200 looks over 20 s | Never |
| A new device is paused | 0.4 s, as `paused` |
| An old device and an old member are paused, and then a second old device, which stops the seals | 5.5 s each time, as `not_voting` |
| Two old devices lose Basalt | 25 s, as `not_voting`. That includes the time for which they still voted. |
| They resume, or get Basalt back | At most 0.6 s |

## Unseated elections

The same evaluation saw six elections close with nobody seated, and no word of it for what would be three weeks. The chain now answers one question, `Chain::long_unseated`, which both the alarm and the audit ask.
It counts sealed blocks since the close, and not the tip's, so that a lost quorum, which has its own alerts, does not raise this alarm too. The audit warns and still passes, because the money is all there.
