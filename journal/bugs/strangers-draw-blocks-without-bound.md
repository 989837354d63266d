# Strangers could draw blocks without any bound on all together

It was a documented limit. Each peer may draw 16 MB of blocks a second, and a device admits 268 strangers, so they could fill any link, on which its votes travel too.

## Options

| Option | Why it lost or won |
|---|---|
| Charge each peer more. | It was tried before. It slows an honest node that catches up, and a crowd only brings more identities. |
| One budget, and drop what exceeds it. | A crowd asks far more often than an honest node, which would all but never get a batch. |
| **One budget, and a queue with one place for each stranger.** | Chosen. A newcomer waits for one turn of the crowd, however often that asks. Snapshots are already served so. |

Strangers share 32 MB a second, after a burst of 16 MB. Devices, members in office and listed peers are not strangers. Signers have the same rate as other nodes, so that the rate does not show who is a member.

## Cost

Three or more strangers that catch up from one node at full speed now share it. Under attack by 268, an honest one waits about 4 s for each batch of 500 kB from that node. We computed that, and did not run it.

## What is left

Strangers can still eclipse a node that lists no peer. Identities are free, so such a node has nothing by which to tell an honest peer, and it says `not_ready`.

## Test

In `all_strangers_share_one_rate_of_blocks_in_turns_and_a_listed_peer_does_not_wait_for_them`, 40 strangers drew 62 MB at once before the fix, and under 19 MB after it.
