# Several Basalt servers

## The problem

A node took one URL, with no HTTPS and no cookie file. Each restart or upgrade of an operator's Bitcoin Core took that signer out, and a backup on another machine would have seen the password in clear.

## Options

We weighed these by reading, and built only the last.

| Option | What goes wrong |
|---|---|
| Try the next URL whenever a call fails. | One answer can then mix a block from one server with a lookup at another that lacks it, and so deny a deposit. A server that answers but gets no blocks is never left. |
| Stay with a server until it fails, and then take the next. | It has the second fault too, and the node never returns to the preferred server. A dead backup is found only when it is needed. |
| Believe a majority of the servers. | Two servers, the usual case, have none. The operator trusts each of them anyway. |
| Send all calls to one server, and survey them all each second. | It costs three small requests a second at each server. A node with one URL makes none. |

## The rule

The node moves only to a server that has the block which genesis names, and either the newest tip that the node was shown or a longer chain. The books already refuse to follow a shorter chain, and we first thought that was enough.
It is not. Lookups of deposits do not pass through the books, and a backup on another network, with a longer chain, would look like a reorg of everything and erase them.

Among those servers it prefers one that has reached the best height of the previous survey, then one that has not failed for ten seconds, then one with a fee estimate, then one with sound settings, and then the first in the list.
Comparing with the previous survey keeps a block that reaches the backup a moment sooner from moving the node. The ten seconds matter for a server that passes the survey and fails the real calls, as a pruned one does.

A fetch is abandoned as soon as the choice changes. Otherwise a hung server would hold it for ten seconds, twice as long as a node trusts its view of Basalt. Other calls that are under way do wait out those ten seconds.
When we hung a device's first server, it moved within 3 s, and each of 24 requests for its status said `ready`.

## Costs and limits

`larkspurd` now links a TLS library, which it had been kept free of. The alternative was a tunnel that each operator sets up and watches.

Mempools differ, so after a move a `pending` withdrawal can show as `saved` until the new server has the payout. A restart of a single server always did that.
We keep that answer, since `saved` is true. The node cannot tell this from a payout that every mempool has lost, for which `pending` and its txid would be false.
The newest tip is kept in memory. After a restart the books' own checks hold the node back from a server that is behind, and the second survey moves it on.
If no server is usable at the first survey, the node asks the first in the list, as it would if that were the only one. Chains are compared by height, as the books do, and not by work.
