# Attacking the segments, the devices' thrift and the costly forward

These changes were checked independently, mostly by reading. Each entry says whether anything was run.

## The release ran on a half-converted store

A conversion ends with two renames, and between them there is no `store`. We staged that moment and started release 0.1.0, as an operator would who rolls back after a crash. It made an empty store and ran.
The next start of this build found three stores, took the empty one for the result, and deleted the two that held the device's votes.

| Option | Verdict |
|---|---|
| Swap the two directories in one call (`RENAME_EXCHANGE`). | Not built. Some file systems lack it, so the two renames would have had to stay as well. |
| Give the copy the name `store.new`. | Not built. The release would write its own version into that directory, and then set it aside as corrupt. |
| Keep a plain file named `store.new` during the renames. | Chosen. The release makes a new store in a directory of that name. We ran it on such a data directory: it stops with "File exists", and every file keeps its hash. |

If a store appears there all the same, this build stops with "Directory not empty" and keeps all three. The release also refused a fully converted store, and changed no file.

The tests of damage had moved to the segments, although the old tree is still read for a conversion. We added two for it. About 200 single flipped bits were each refused or changed none of the rows that we compared, and a log without its tree is refused.
No test shows any longer that a copy of a running *released* store is refused. The call that ensures it is still there.

## What held in the store

We read for each of these, and found no way through.

| Attack | Why it fails |
|---|---|
| The ring overwrites a record that a power cut would need. | Room is freed only after the manifest's directory is synced. |
| A sync succeeds although a backlog before it bypassed the log. | It waits for that backlog's checkpoint. |
| Two merges and a checkpoint run at once, and one drops a removal that still hides a row. | A merge does not change what the older segments say together, so a stale list of them gives the same answer. |
| One thread's sync swallows the error that another's should see. | Each has its own open file, and the first failure is kept. |
| A client's failed read looks like a missing row. | Snapshots share the store's failure, and every read of one checks it afterwards. |
| An answer shows what a crash takes back. | A snapshot leaves the thread that votes only through a sync that began after it was taken. |
| A late client joins a roll call that has already left. | The driver shows that it has begun before sending it. |

A store that has lost both its manifest and its log opens as an empty one, and its segments are deleted without a message. The node then catches up like any with an empty disk.

## Thrift

[prototypes/thrift-ratchets.patch](../prototypes/thrift-ratchets.patch) has both attacks, as tests for the custody bench. It applies to c273c3ad.

**A payout that is kept back.** Estimates lie 2% apart. One device has a payout by the script signed at the lowest of them, and does not broadcast it. The devices count it as pending and underpaid, and so allow the same fee on a
replacement by the key path. At 7f58ec30, 45 of 402 withdrawals then made the block, at 2.56 times the market. Commit 4f1c2c10 closed this meanwhile, and all 402 make it.
By reading, its tolerance of 1/16 still compounds under a light load, if a device alternates between the script and the key path. The highest honest offer bounds that.

**A rate that was needed for a small payout.** Four devices ask for a high rate, and are refused. One honest coordinator then asks to evict a child of 2,000 vB from a small payout, at 6.5 times the market.
Five have now asked, so a hostile device gets that rate for a payout of 5,779 vB, which is 188,878 sat. Only the policy bounded this, and the test fails at c273c3ad.
Since f6003632, five devices must also have asked for as much over the market in satoshis. We read that fix and found no way round it. If the queue grows between the five requests, an honest coordinator may have to ask again.

We found no way to shut out an honest coordinator for good. Nothing is refused after a deadline, so the emergency path is not affected. Thrift only adds refusals after the policy, so the guarantees about fees stand.
Two smaller things differ from the description. Five devices' asking does not lift a refusal for underpaying. And a restart can make a device stricter, since it forgets who has asked and for how long nothing has moved.

## The costly forward

We only read this. The books and the judges give a sequence a meaning only if its top bit is set, or if it is as long as a reclaim's lock, so 6 is taken for neither. It is not final either, so the emergency leaf's lock time still applies.

One hostile device can still burn the higher limit, if it keeps the connector for six blocks. Two small deposits of its own in each forward are enough while little else waits, since a replacement must carry twice as many.
It pays for those six forwards itself, which we estimate at about as much as it burns.

We later ran that, and found a cheaper way too. Both are closed, and have tests in `fee_limits.rs`.

- **Holding the connector** worked as read. Devices now sign a forward that charges the higher limit for the script only once five have asked for one. The usual way out after two blocks without progress does not apply, because one deposit that cannot pay is enough to stage such a stall.
  Where the sessions really fail, honest devices step in one after another, and the test of that case kept its timing.
- **Pinning the connector** needs one forward of eight own deposits, at just under the market. The key path is too small to pay for evicting it within the band. After six blocks the *honest* devices fell back on the script, and charged the large deposit 47,056 sat where the key path takes under 20,000.
  Our first fix spared a deposit that was outside the pin. The device then only had to put the large deposit into it.

### The rule that was wrong

The band bounds a fee *rate*, so a larger transaction may pay a larger fee. Coordinators tried the script whenever the key path could not be built, and so used the script's size as room for an eviction. Who was in the pin was beside the point.
Now the script may charge a higher limit only if **the key path, with as many deposits, could have paid for the same eviction within the band.** A rival is then never the reason for the script.
That does not apply while no aggregate key can sign, or once the device has itself signed such a forward of that connector, because the script is then what the rival needed too.

| Option | Verdict |
|---|---|
| The reserve pays for the script's extra weight. | Not built. A forward spends nothing of the reserve's, which is why it is harmless to sign one at any time. |
| Devices refuse a forward that pays under their estimate. | Not built. A pin at exactly the market does the same after the smallest rise. |
| Allow the higher limit only after a session has failed. | Broken on paper. The device adds deposits of its own that can pay for the key path and for no larger aggregate spend path, and spoils the session. The next try again has only the script. |
| Never replace by the script at the higher limit. | Tried. An honest forward by the script that the market leaves behind then stays stuck, and `a_forward_that_needed_the_script_is_replaced_when_the_market_leaves_it_behind` fails. |
| Tell the two rivals apart by the sequence of 6, from the mempool. | Not built. Every device would fetch each pending sweep and forward whole. Its own signature tells it the same. |

A restart forgets that signature. If every device that signed restarts while such a forward is stuck, it waits until the market falls, or rises so far that the key path can evict it.
The judges of the two chains are unchanged, since no charge that they allow has changed. The simulation's hostile coordinator must now also get no forward mined with a sequence of 6.

We considered having devices refuse a forward that leaves out an older deposit. They would have to agree on what can pay, and a hostile device need not announce its own. So it can still delay a lone deposit, for as long as it pays for a forward in each block.

## Estimates and failover

We only read these. A running node moves only to a Basalt server that has its newest tip or a longer chain. That tip is kept in memory, so after a restart the node may begin at a server that lags.
That is the case of [a single stale server](../bugs/01-stale-basalt-server.md), and the next survey ends it.
