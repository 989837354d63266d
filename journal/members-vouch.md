# Members vouch for rebooted devices

This entry has the model's findings, and ends with [the rule](#the-rule) as it stood before it was built. [Building it](building-the-vouch.md) changed a few details.

## The problem

Once eight devices reboot together, nothing is paid until operators in several organisations confirm their disks. [No rule among the devices can do better](bugs/power-cut-needs-operators.md), since a power cut looks just like a restore of every machine. But the members are other people's machines, and before a deadline over half their weight has attested every block that may be sealed.

Numbers here are for 15 devices, of which 11 make a seal, and eight are a cold one's witnesses.

## The models

They are in `testing/model/src/vouching`. Unlike the other models they run no production code, because there is none yet. One test shows that the real chain treats seals' numbers as they assume.

One model of both layers would be far too large, so there are two, joined by one sentence: *every block that could have been final when the device started is the vouched block or an ancestor, or has lost to a final one.* `members.rs` checks that against hostile devices. `devices.rs` assumes it, against members who attest anything. A third, `rivals.rs`, is about members who refuse rivals.

The devices' model has four devices with quorums of three. That is the smallest federation in which, as with 15, the devices outside the overlap of two seals are enough to be witnesses. Five with a quorum of four lack that property. A power cut or an empty disk may strike between any two steps, without end. A seal may stay hidden for any time, and any block may be 12 deep anywhere.

These things are not modelled: the rounds within one seal, old disks other than empty ones, the marks on Basalt, a second set's deadline, a replaced device, and time. "At one moment" is one step, as a roll call is in `recovery.rs`.

## The first design is unsafe

It had a vouched device vote beside the warm ones, under the usual numbers, for the block's ancestors and descendants, and stay cold until a seal was at or above the block. The model makes two histories final in 13 steps, with no liar in either layer:

1. Seal 1 of block X is signed. Only a stopped node holds it.
2. Seven of its signers come back with empty disks, and the members vouch for X.
3. They and four warm devices sign another seal 1, of X's child Y. Only a follower gets that, and it tells a client that Y is saved.
4. The stopped node returns. Every device takes its seal 1, which ends the lock on Y, and is at the vouched block. So all are warm.
5. Larkspur forks 12 deep above X, and they seal a rival of Y.

Both seals were on one chain, as the design had promised. The flaw is that Tendermint drops a lock once its number is decided, and one number was decided twice.

| Repair | Why it fails |
|---|---|
| Vote only for the block and its descendants | The trace above does just that. The model breaks it too. |
| Raise the floor with each precommit | The seven reboot again, and rejoin through the other eight, which are warm and have dropped their locks. Devices of 0.3.0 always will. This and the next two were argued, and not modelled. |
| Require eight devices with the floor, so that every group of witnesses has one | One lying device is then enough, where today it takes seven. |
| Make members refuse rivals for a while after they vouch | A third of the weight need not have vouched, so two majorities can still avoid each other's strict members. |
| **A whole quorum takes the floor, and signs a seal of its own kind** | It holds. |

We had also ruled out skipping numbers, because that would split cold devices from warm ones. It does so only while warm devices stay out. Once they take the floor too, the highest number that the block allows is one that all know without agreeing on it, and it makes every hidden seal stale. The recovery then needs no leader, no rounds and no locks, and repeats no vote. The price is that devices of 0.3.0 cannot help with it.

## What each condition is for

Each row is a test that breaks a promise without the condition. Block 1 is the parent of the rivals 2 and 3.

| Without | What happens |
|---|---|
| Recording a tip before its attestation leaves | The member crashes between the two, and vouches for a rival. |
| Keeping all tips | It attests 2 and then 3, and vouches for 3 although 2 may be sealed. |
| Checking its last seal | The seal has replaced its tip, and it vouches for a rival of that. |
| Doubt after a cold start | A restored member vouches for anything. |
| Proof that a block is young | The first design ended the doubt at the seal of a block that the member *first saw* after its start. A restored member sees block 1 for the first time, and has forgotten that it attested 2. |
| A fresh challenge | A vouch for 3 from before 2 was attested is played back. |
| Asking each elected set | A hidden seating puts the second set in office, which alone attests 2. |
| The members' deadline | An emergency payout is signed for 2, and the device's server hides the deadline. |
| The device's own deadline | One liar fills the overlap of that payout's third with the two thirds. |
| The vouch, for a floor | Restored devices seal 2 although 3 is sealed. |
| The device's own disk, or the floor on it | Lying members are enough, although no disk is lost. |
| One moment | Devices take the floor in turn, lose it, rejoin through witnesses and seal a rival. Their old words then complete the quorum. |
| Casting no usual vote | The recovery seal of 1 comes late and ends the locks on 2, as in the first design. |
| Being no witness | Restored devices rejoin through those with the floor, and so lose it. |
| Giving no word | A node denies a block whose recovery seal is out. |
| Refusing a rival's emergency payout | The deadline passes while the recovery seal is hidden. |
| The highest number | Two recovery seals share a number, and their holders can never agree again. |
| Seating the newest election | The lost seating comes back later and voids the locks of that time. |
| Keeping the floor at a usual seal of that very block | The network goes on under low numbers. A node with the recovery seal refuses all later seals. |
| Warm devices taking the floor | With four dead and one cold, nothing happens. |

Our first script of the calm recovered only if some device was cold, locked or had a floor. The model then found warm devices that hold one block under two numbers, and can neither sync nor vote together. So what starts a recovery is the lack of a quorum at one's own seal, and not a cold device.

The model checks going on only where the rule claims it: before a deadline, with a quorum of this build running, enough members to vouch, and no open rival. [The other cases](#when-operators-are-still-needed) need operators although everyone is honest.

## How much weight, and how many liars

Of a total weight W, a seal has ⌊W/2⌋ + 1. If the device needs V, and liars have M, then a vouch is true exactly while

    M < V + ⌊W/2⌋ + 1 − W.

The model agrees on both sides of that bound, for V from 2 to 5 of 6, and from 6 to 9 of 12. Members of 0.3.0 and cold ones are absent, and not liars. A member whose key runs twice, or whose memory is restored, is a liar.

| V | Liars tolerated | May be away | A lagging server hides an emergency payout |
|---|---|---|---|
| Under a half | None, and it fails with none | Over a half | Yes |
| A half | None: any pool can be the overlap | A half | Yes, with no liar |
| **Two thirds** | **A sixth, inclusive** | A third | Only with a liar |
| Three quarters | A quarter | A quarter | Only with liars, over a twelfth by the same sum |

The devices' disks are further evidence, but only ever against a block. With them, **a false vouch does harm only if L + R ≥ 7** as well, where L devices lie and R have lost their anchor and their current disk. That is today's bound. So after a plain power cut, even a wholly hostile committee gains nothing.

That made a half look attractive. We keep two thirds, for two reasons. Disks cannot stand in for weight, because an old disk says "nothing more was signed" as firmly as a current one, so no count of disks makes a smaller V safe for the restore that all this is about. And two thirds is the least that meets the third which signs an emergency payout. With less, a forgotten pledge would rest on the device's own Basalt server alone, just after a power cut.

## Members that refuse rivals

Today seven hostile devices and a fork 12 deep can make two histories final, since honest members attest both forks. We tried to make that need a lying member too. The weights are 2, 2, 1 and 1, and producers build wherever a way out needs them.

| A member attests a rival | Stops hostile devices | A split heals if all are there | It heals if a majority is there |
|---|---|---|---|
| Always, as today | No | Yes | Yes |
| Never | Yes | No | No |
| Once half the weight has sworn never to attest its tip's fork | Yes | Yes | **No** |

We do not keep it. Let two members with a third each attest rivals, and let the last third be away. It may have attested either, so either may be sealed, and no rule with one round of attestations can free them. Only a second round among the members, with two thirds of the weight for every seal, could. That would stop payments whenever a third is away, where today it takes a half.

The gain is small too. Two majorities can share one pool, and the model breaks the last rule with one liar of five. Every member of 0.3.0 counts as that liar. Fork choice would also have to follow attestations, which would let members steer the miners.

## State counts

`cargo test -p model --test vouching -- --nocapture` prints these, and every counterexample. Each promise holds in all.

| Configuration | States |
|---|---|
| Three members | 45,247 |
| Two, with a cold start | 188,938 |
| Two sets | 473,128 |
| Three, a deadline and a lagging server | 69,384 |
| Four devices | 805,274 |
| Three and an election | 473,824 |
| Three and a deadline | 164,470 |
| Four, of which two run 0.3.0 (safety alone) | 166,500 |

Those tests take 27 s on four cores. `cargo run -p model --example vouch` checks the larger ones, which we ran once, in about eight minutes.

| Configuration | States |
|---|---|
| Three members, two cold starts | 8,314,831 |
| Two sets of two | 630,512 |
| Four, with a liar, one on 0.3.0 and a cold start | 230,602 |
| Three, a lagging server and a cold start | 1,372,992 |
| Twelve, of which eight vouch and two lie. Three break it. | 1,394,538 |
| Five devices | 5,194,252 |
| Four and an election | 14,885,180 |
| Four and a deadline | 2,402,927 |
| Four, of which one runs 0.3.0 | 524,456 |
| Four and four blocks | 22,483,433 |
| Five and hostile members, with L + R = 2 (one history alone). Three break it. | 2,608 to 138,780 |

Four devices and an election failed at first, on going on. A lost seating and a recovery seal had both seated the second set. A device that takes the older one refuses the other, whose sitting set has left office. So it cannot be shown that a rival floor has lost, and with one device dead the rest are stuck. That needs a fork 12 deep below a floor. We found no safe way to take such a seal, so we widened the case that is left to operators: a rival counts as lost only if every survivor can be shown that. The other rows were run before that change, which only excuses more.

## The rule

### A member

It keeps its last final block, its *tips*, its greatest Basalt height and its doubt. A tip is the highest block of a fork that it has attested above that final block. A new final block drops the tips that are not above it.

1. It writes these **to its anchor** before an attestation or a signature for an emergency payout leaves. It needs no copy on the disk, which a cold member would not believe. So no attestation waits for a sync.
2. It is in *doubt* if it starts without that anchor, as after a reboot or an upgrade, or if its tips overflow. It attests as ever. The doubt ends when a block is final that this process has mined since then, or one above it. That block must differ from any that the key can have mined before, so it needs random bytes under its hash, unless clocks are trusted.
3. It answers `AskMembers { challenge, block }`, from a device in office, with `Vouch { challenge, block, key, basalt, signature }`. It does so only if it is in no doubt, `block` is or extends its last final block and every tip, and its greatest Basalt height is below the deadlines of its own sets and of the baton's. It fetches a block that it lacks.

### A cold device

4. It asks the members beside its witnesses, from its start. The challenge is new since that start. It names the block B that is 12 deep on its own chain, which must extend its disk's final block, lock, pledges and floor. It asks again as its chain moves. Members never name the block.
5. It is *vouched for* once two thirds of the weight, rounded up, has answered one challenge, in the set in office and in every later set that is elected at or below B. It counts a vouch only once it has read Basalt as far. It counts none once it sees the deadline of one of those sets or of the baton's. This state is in memory only.
6. It may then do what an informed device may. It becomes warm when it holds a seal above B, or B's recovery seal, with the frontier `START` and its Basalt mark at its present height. It gives no word until its old ones have expired. If a rival of B becomes final, it is cold again. It can still become warm through witnesses.

### The recovery seal

7. A device that is warm or vouched for takes a *floor* Y if all of these hold. Safety does not depend on the first.
   - Seals have stopped, fewer than 11 devices can vote at its own seal, and 11 answer that they could take a floor.
   - It holds enough attestations of Y, by the sitting set and by the newest set elected at Y, and finds Y deep. No deadline has come.
   - Y is above its last final block, and is or extends B, its lock, its pledges and its earlier floor.

   It takes the highest such block, and raises its floor as higher ones come. It writes the floor to the record's two copies before it tells anyone.
8. While it has a floor it casts only nil votes, is no witness, gives no word, and signs no emergency payout for a rival. The floor ends with a seal above it, with its own recovery seal, or when a rival is final. It outlasts a reboot, a confirmed disk and a return through witnesses.
9. It sends `AskFloors { challenge }` to the devices. One that is warm or vouched for answers `Floor { challenge, sitting, floor, signature }`, where the floor may be empty.
10. If 11 devices, itself included, answer one challenge **within one lease** with its own `sitting` and floor, it precommits this statement in round `u32::MAX`, and sends that as `RecoveryVote`. A cold device asks its witnesses only after a lease, which is what makes those answers one moment.

    | Field | Value |
    |---|---|
    | `block` | Y |
    | `sitting` | The epoch in office |
    | `office` | The newest epoch elected at Y |
    | `number` | Y's height plus that epoch |
    | `proposer_order` | The seats in order |
    | `basalt_height` | That of Y's header |

11. Eleven such votes and the attestations are an ordinary `Seal`, which nodes of 0.3.0 accept. Tendermint never enters that round. These votes stay out of the voter and out of the convictions.

All five messages are new top-level kinds of `Direct`, which 0.3.0 skips.

### What is stored

The floor is one `Option<BlockId>`, and a member's part is two fields and at most 16 tips. Both fit in `MAX_RECORD_BYTES`, which must not change: a member has no votes, and the floor adds 41 bytes to a device's. Write version 3 of the record only while it has one of them, so that a signer can otherwise go back to 0.3.0. A member's part goes to the anchor alone.

### When operators are still needed

- Over a third of a set's weight is away, in doubt, on 0.3.0, or holds a tip that is a rival of the best chain. That includes elected winners that run no signer.
- Fewer than 11 running devices have this build. If one dies after the floors are taken, devices of 0.3.0 cannot take its place.
- A deadline has come, or Larkspur forks 12 deep below a floor or a lock.

Confirming a disk stays. The override should ask the members about its block, and need `force` if they object or cannot be heard. An unsealed block then becomes the device's B, in place of today's `Recovery::Bound`. The override must also be able to drop a floor.

### The files

| Where | What |
|---|---|
| `signer/src/record.rs`, `storage.rs` | The floor, and a member's anchor |
| `signer/src/requests.rs`, and new `tips.rs` and `vouching.rs` | Rules 1 to 3. `spending.rs` notes the Basalt height. |
| `signer/src/recovery.rs`, `permit.rs`, `rejoining.rs`, and a new `floor.rs` | Rules 4 to 10, and the alarm's reasons |
| `seal/src/attest/pool.rs` | The attestations of a floor. `World::floor` can go. |
| `replica/src/wire.rs`, `replica/routing.rs`, `signing/rejoining.rs`, `signing/overriding.rs`, and a new `signing/vouching.rs` | The messages, and the seal from 11 votes |
| `replica/src/mining/` | Telling the signer of a block that it has mined |
| `seal/src/bft/voter.rs` | `follow_chain` must blame no leader for a seal of round `u32::MAX`. |
| `testing/checker`, `testing/promises`, `testing/sim`, `audit` | Check that none takes seals' numbers to be consecutive. |
| `docs/security.md`, `docs/recovery.md` | The two bounds above, and the states |
