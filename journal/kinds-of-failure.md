# The three ways in which a call to Basalt fails

## The problem

Four bugs had one root. A failed broadcast left the client as a string, which the coordinator searched for words, so an outage was blamed on a deposit. Five other replies became `None`, so a pruned block looked like an outage, and each caller invented its own retry. One dropped its progress, and one gave up after 20 tries.

## The design

Every reply now fails in one of three ways, each named for what the caller must do.

| Kind | Meaning | The caller |
|---|---|---|
| Refused, with a ground | Basalt has judged a transaction. | May change its plan. |
| Gone | Every server that was asked works, and lacks the block. | Drops that search, or asks rarely. |
| Unavailable | Anything else. | Keeps all progress, and asks again. |

A block is gone only if all the servers that were asked say so. With the first server's error alone, a pruned one would have hidden a backup that was merely down.

Core has one error code for nearly all refusals, so the ground still comes from its words. They are now read once, where the reply is made, and only from an answer that Core marks as a rejection.

## What lost

A back-off in each caller would have been simulated with the rest of the node. But there are seven callers, and the simulated Basalt has no rate limit, so that would have tested nothing. It is in the client, which knows how often each need has failed.

A limiter that spaces all calls to a server, and adapts the gap, would use an allowance better. But clients' questions would then queue in front of blocks, and it would need priorities. Repeating each call with a doubling pause has no shared state, and was enough at ten calls a second.
