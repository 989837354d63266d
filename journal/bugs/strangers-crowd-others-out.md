# Strangers can crowd others out

Reviews of the code listed these ways, and none had a test. Each now has [one that is expected to fail](../../docs/security.md). Their common cause is that identities, accounts and callers cost little or nothing.
We built one cure for each and ran it. None is in the product.

| What strangers do | What we built | What it did |
|---|---|---|
| Eclipse a node | A guest keeps its last host, unless it has a configured peer. | The eclipse failed. But honest followers then stayed guests, which failed `followers_that_can_dial_each_other_do_not_stay_guests`. Those places are for nodes that can reach nobody else. |
| Draw blocks | Bytes cost a peer eight times as much. | The draw was stopped, but so was an honest peer's block, in `a_peer_that_relays_more_requests_than_its_rate_limit_allows_is_still_heard`. Eight identities would also draw as much as before. |
| Keep out a withdrawal that is ahead of its nonce | Such a request evicts one whose fee is too low. | It got in. When the flood used gaps in place of low fees, it was refused again. |
| Hold up deposits | Accounts take turns for the pool's room. | The ordinary deposit still missed the next forward behind 16,800 dearer ones. |
| Hold up free watches | The oldest and the newest addresses take turns. | A flood that was over held up no later client, and all 1,000 watches were still sealed. One that goes on still held up a client. We left it out because it changes what nodes offer, and we had not run the simulation with it. It is worth finishing. |
| Use up a sponsor's budget | Half the budget is released through the day. | The flood took what there was, and the client still got no watch. |
| Buy out old watches | An epoch counts for at most a thirtieth of the four million. | The old watches stayed, but the bound on memory grew thirtyfold, and its test failed. |
