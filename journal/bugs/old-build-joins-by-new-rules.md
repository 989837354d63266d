# A build that joined under rules which it did not know kept false books

## How it showed

An independent test of the operator's tools started a node of release 0.4.0 with an empty disk, after the amendment to version 4. It joined by snapshot, and halted as documented. Once it was upgraded, it passed `/readyz` with a wrong reserve and four addresses too many. As a device it refused every payout, so a bare quorum paid nothing.

## Cause

The books stop at the payout that posts unknown rules, since an upgrade would not mend what they read afterwards. A snapshot from after that payout skipped the guard. The old build then kept four connectors of each set's ten.

## Options

| Option | Why not, or why |
|---|---|
| Refuse unknown rules when the books are loaded | Release 0.4.0 cannot learn that. |
| Read Basalt again at the upgrade, if an older build has moved such books | It needs a mark in the store, and a node that has joined may have no server with the old blocks. |
| Always write the part `mined` under version 4 | It works once, and the next version would have to remember the trick. |
| An empty part that names the version | Chosen. Every release refuses a part that it does not know, and its message then names the rules. |

## Fix

From version 4 on, a snapshot has the part `rules-N`. An old build fails to load it, replays instead, and halts at the amendment with sound books.

## Cost

Until it is upgraded, such a node fetches a snapshot in vain from time to time.

## Test

`a_snapshot_under_the_fourth_rules_has_a_part_that_a_build_of_the_third_refuses`.
