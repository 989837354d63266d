# Streams of deposits took a node with a slow disk past 1 GiB

## How it showed

An independent test of the API found it on real processes. A stranger opened 10,000 streams for one account, and paid it 1,000 outputs of dust. While one sync took 15 s, the node grew from 33 MiB to over 1 GiB.

## Cause

A connection is charged for a page once the page exists, and no answer leaves the replica before the disk has all that it shows. Lists hold one of 16 permits for that time. Streams held none, so each could have a page that waited for the disk uncharged.

The waiting answer also belonged to the replica's thread. So it stayed in memory after its client had left and its permit was free, which a stranger could have used against the lists too.

## Fix

A stream's page is read under one of 16 permits, which it keeps until it is charged. That goes for `/events` and for the feed's stream. An answer now waits for the disk with its caller, and is freed with it.

| Option | Why not, or why |
|---|---|
| Share the lists' permits. | Ten thousand streams would queue ahead of every list. |
| Keep a call's place in the replica's queue until it is answered. | That allows 256 pages, and a slow disk would block the reads that need no sync. |
| Take the permit before the read begins. | It would be held through the roll call. With a round trip of 200 ms, the node would serve 80 pages a second. |
| **Take it between the first roll call and the look.** | Chosen. The roll call needs no memory, and is shared. |

## Cost

The streams of one port get at most 16 pages of deposits for each wait for the disk.

## Tests

`streams_of_deposits_stay_within_the_budget_while_their_pages_wait_for_a_slow_disk`, in `crates/larkspur/tests/product/floods.rs`, has 700 streams and syncs of 2 s. The peak went from 40 to 532 MiB with release 0.2.0, and from 43 to 73 MiB with the fix.

Its first version slowed the disk of a member, and served no stream even before the fix. We took that for the member's own syncs making it unready, and made the node a follower.

The case that first showed it now passes on real processes, with and without its trigger.

## Checked independently

Another tester held 3,000 streams open with slow syncs, and each got every event within 1.6 s. It did not measure the memory.
