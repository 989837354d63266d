# Bug 29: a node with an empty disk denied a deposit that it had called saved

## How it showed

A node gave out an address, called the payment `saved`, and came back with an empty disk. It then answered `not_found`, and listed nothing for the account.

## Cause

To save room, a node recorded deposits only from the time when it first gave out an address or a memo. The lost disk took that setting with it, so the node read Basalt again and recorded nothing.

## Fix

Every node records every deposit, from genesis on. The setting is gone.

A reclaimed payment never touches the vault, but the witness of its reclaim names the account, and its control block names the vault. A reclaim also needs a relative lock time of 1,008 blocks, which shows without
witnesses. So a node fetches the witnesses of each block that has such an input, and records every reclaim from an address of a vault that the baton has named. The routes for deposits answer `not_ready` while a buried block is unread.

A witness proves a reclaim only if the output that it spends is Taproot, because a miner can spend a later witness version with any witness. So the node asks Basalt for that output too.

A payment that was stolen, or that still lies at its address, cannot be recovered from the chains: a key-path spend shows nothing, and a script-path spend shows only the hash of the account's leaf. So each node keeps a
list of such payments, and sends it to each peer after each connection. The receiver trusts none of it. It looks up an unspent payment in Basalt's UTXO set, and a spent one in the two blocks that the sender names. The sender
supplies the vault's key and root, which must give the address that the baton named for that epoch, so nobody derives an old vault. From then on the receiver follows the payment like its own, and has it forwarded.

That is also how a node finds what was paid to an address before it got that address back from a peer. We chose it over reading old blocks again for each new address, which a stranger could have demanded at no cost.

A node says `not_found`, or lists an account's deposits, only once it has caught up on these lists. A device needs the whole lists of as many devices as a roll call needs, its own included. Any other node needs that of one peer
which has caught up itself, and takes a stranger's word for that only after the lists of all the devices and listed peers to which it is connected.

An empty list ends first. So the node also waits for each device and listed peer that is in the middle of its list, and for each stranger too if it has only a stranger's word. The liar may be the one that never ends, so this
wait lasts 30 s, plus 5 ms for each payment that the node has. Time that it spends on checks does not count. Later on, it still does not deny a transaction that an unchecked batch names.

## What stays open

No peer can add or alter a payment, but two cases still end in a false `not_found`.

- **The payment is still on its way.** One node may know it, and the next not yet. So the first [waits before it reports it](#a-report-waits-for-the-devices). Once [the devices' inventories](#the-devices-inventories) name it, no peer can make a node deny it, [unless four devices lie too](#what-the-inventories-leave-open).
- **Every disk that knew of the payment is lost.** If the address is lost too, nothing in the network says whose the output is. If the address survives, only a search of Basalt's whole UTXO set could find the payment,
  which takes Bitcoin Core minutes, and no search would find a stolen one short of reading every block again. A stranger could demand either for each free address.

## Cost

Signers now store a few rows for each deposit too. Anyone can make every node fetch a block twice, by putting an input with that lock time in it. Each reclaim takes one more call, which Bitcoin Core answers from version 25 on.

The peer protocol and the store are at version 3. Every payment crosses each connection once, and those that were never forwarded or reclaimed cross it again after each reconnection, at up to 512 a second. A node answers
`not_ready` for unknown transactions and for lists until that is done, so 100,000 outputs of dust at deposit addresses delay those answers by over three minutes after a start. A peer that stops in the middle of its list can add 30 s, and the time that its false batches take to check. [The threat model](../../docs/security.md) bounds what lies cost.

## Tests

`a_node_that_comes_back_with_an_empty_disk_does_not_take_back_a_saved_deposit` in `crates/larkspur/tests/product/deposit_answers.rs` failed before the fix, and so did
`a_node_with_an_empty_disk_knows_a_payment_that_was_reclaimed` in `crates/cosign/tests/custody/deposit_answers.rs`.

`a_node_with_an_empty_disk_knows_a_payment_that_was_stolen` there was expected to fail. It asserts what it did and more, and a peer now takes part. The tests after it cover old sets, forwarding, reorgs, ten lies and the forged reclaim.
`payments_that_lie_at_their_address_outlast_the_loss_of_every_disk_in_turn` runs in the simulation, and the test of [bug 33](33-theft-shown-as-reclaim.md) now ends by asking a real node with an empty disk.
We saw these tests fail with the checking of peers' payments, the check of the vault, the wait for peers or the demand for Taproot disabled, one at a time.

## Checked independently

The first fix held for saved deposits. It had left reclaims open, in the belief that they needed the witnesses of every block and every past signer set. They need neither, and the check added that part.
It tested a reclaim that a reorg undoes, and one from another network's address.

A second check attacked that part, and found that a witness was believed whatever it spent. `a_reclaims_witness_on_an_output_that_is_not_taproot_is_no_reclaim` shows it on a scripted chain, since our Basalt mines only what it relays.
The passing on of payments came with that check.

A third check attacked the passing on. By reading, no sighting can give a false payment, amount or account, and a reorg leaves no false one behind. These broke, and each has a test that failed before its repair.
All but the last are in `crates/replica/src/replica/tests/payments.rs`.

- One empty message from a stranger, or from one listed peer, made a node deny payments while an honest peer was still sending them.
- With no attacker, a node that had just caught up told a peer so with the first batch of its backlog, and that peer denied the rest.
- A device or listed peer could send false batches without a pause, and strangers' false batches held up every honest stranger's list.
- A node read a batch for all its new peers in one step, which for a device means hundreds. It now reads about eight.
- A payment to a set that the baton had passed over could not be checked, so a list that held one never ended.

By reading, a node that had been cut off for a moment also denied a payment whose batch was waiting to be checked. A test covers the repair. An account's list can still lack the payment for that moment.
No run had 1,000 nodes or more than 256 such payments.

## The wait, checked independently

By reading, a liar cannot shorten the wait, since the clock runs no faster than real time and stands still while a batch is checked. An honest peer is also allowed more time for each payment than its batches take.

**Several liars could prolong it without end.** Each device or listed peer had its own pause of a second after a false batch. If a check took 400 ms, four of them kept one running at all times, and the clock never moved.
`so_do_four_listed_peers_that_take_turns_to_lie` got no answer in five minutes.

## One pause for all

After any false batch, a node now checks nothing for a second, except the batches of peers whose last one was true. So the clock gains a second for each lie, however many liars there are and however slow Basalt is.
The pause also holds for a peer that has had no batch checked, since a liar would otherwise connect anew. A liar can skip it only by bringing a true payment that the node lacked.

Devices and listed peers still go first, but not right after a false batch from one of them. The longest wait then decides, so an honest stranger gets its turn too.

We did not count the time that false batches take. That would use up the wait while an honest list queues behind them, and so trade `not_ready` for a false `not_found`.

The cost is that an honest peer's first batch waits a second for each liar ahead of it, and so does its next one after a batch that failed. Those seconds count towards the 30.
The test above failed before the fix. So did `liars_that_reconnect_neither_prolong_the_wait_nor_use_it_up_before_an_honest_list_is_read`, in which a lookup takes longer than the pause.

## The devices' inventories

The third check left an expected failure: a node that heard from no honest peer took a liar's empty list for the whole. A payment can be proved and its absence cannot, since a deposit address looks like any other.
We had tried refusing every stranger's word. Most nodes of a large network have no device or listed peer, so in a simulated ring only 2 of 40 followers caught up.

The devices' words reach every node through any relay, so they now carry the answer. Each device that has caught up lists the outputs of its payments, in pages of 1,024. Each page holds the digest of the one before, and a word names the last.
A node fetches the pages from the peer that brought the word, or from any other, and looks up each output in its own records. The payments themselves travel as before.

A node that is not a device now also needs this before it denies a deposit or lists an account's: four devices have named inventories that it has in full, in its own roll calls of the last 30 s. A device still goes by the lists of seven others.

- **Why a list.** The node must have all that a device has, and may have more. Equal digests would never come while payments keep arriving. A count could be made up with the stranger's own dust.
- **Why four.** A roll call brings eight words, and four liars may be among them every time. So four cannot silence a node, and three cannot mislead it. Roll calls have the same margin for seals.
- **Why 30 s.** A device hears of a payment before a distant node does. If the node waited for the newest inventory, a stream of payments would keep it from answering. A device changes its inventory at most every 5 s, so that nodes can fetch it.

So a node that has just started lacks nothing that those devices knew about 5 s before. A running node that liars surrounded could still deny a new payment for about 35 s. That was [fixed later](#each-question-has-its-own-inventories).

### What it costs

A word is 33 bytes longer, and there are two new messages, within version 3 of the peer protocol. Every node keeps the pages in memory, at 36 bytes for each payment, and the devices' pages are as a rule the same.
A device reads its whole list after each Basalt block, and up to every 5 s while payments are announced. It reads 1,024 payments in one step.

A node that falls 30 s behind the devices' payments says `not_ready` for lists and unknown transactions until it has caught up. From reading, an attacker can bring that about in two ways, for as long as it has new payments to announce.
With some 100,000 outputs of dust in place, it can announce ever more old ones, so that every page changes each time. Or it can be the node's quickest relay and keep the pages back, while the honest peers hear from other devices. Neither gives a wrong answer. No run had more than 1,500 payments.

### Its tests

`a_node_that_hears_only_from_a_stranger_denies_no_payment` now passes. Its stranger had relayed no roll calls, and now brings the words of devices that know the payments. In the older tests of that file the devices know none, so that they still rest on the peers' lists alone.
The three tests after it hide one payment with the help of three devices, keep pages back, and begin to hide payments from a running node. All four fail if the node ignores the inventories.

`neither_four_lying_devices_nor_a_stream_of_payments_keeps_a_node_from_answering` covers the other side. So does `followers_far_from_any_device_catch_up_on_payments_while_more_keep_coming`, with 16 followers in a simulated ring. It also passed once with 24, and ten payments a second.

## The inventories and the pause, checked independently

On real processes, 15 devices and a chain of eight followers took about 2,000 payments in two runs, with 19 reorgs, while nodes were killed, paused and wiped. No denial came more than 3 s after a device had the payment and the last reorg was over.
In the first run one follower's process vanished while it was paused. It could run no code then, and the second run did not repeat that. With 4,500 outputs of dust, a far follower kept answering through a reorg of them all,
the loss of seven devices and five wipes of devices. With 20,000, it said `not_ready` for 82 s after its own wipe, and for 48 s after every node had restarted. It then listed them all.

A follower whose lookups on Basalt failed denied a new payment for 30 s, and then said `not_ready`, also after a wipe. The pause was otherwise only read, and no run had a lying peer.

**Dust stretches a denial, with no liar.** After 40,000 outputs of dust, a payment that was announced at one device was denied by another device and by a follower for 79 s. It queued behind dust that they had already,
while its sender went on saying that they had all. The other devices lacked it too, so their inventories did not help. Without the dust it took under a second.

## Each question has its own inventories

**Cause.** Inventories counted for 30 s, because a node that waits for the newest one never answers while payments keep coming. But a question needs only the inventories that were the newest when it came, and those do not grow.

**Fix.** Before a node denies a deposit, or lists those of an account or a transaction, it must have all that four devices have named in a roll call that began after the question. It waits up to 3 s for that, and then says `not_ready`.
Devices follow this rule too. An event stream denies nothing, so it keeps the rule of 30 s.

**Cost.** Nothing changes while the inventories stay the same. In a simulated ring of 16 followers with five payments a second, every question was answered, most at once and the slowest within 1.8 s.
A node that is more than 3 s behind the devices refuses such questions, where it used to take 30 s. So the [two attacks](#what-it-costs) on its availability work sooner. No format changed.

**Tests.** `a_running_node_denies_no_payment_that_the_devices_have_just_named` was the expected failure. It now asks a question, checks at every step for 10 s, and does so with three lying devices too.
It fails with the old rule, and so does `a_question_waits_only_for_the_payments_that_were_named_when_it_came`. `followers_far_from_any_device_soon_have_the_payments_that_a_questions_roll_call_names` is the ring.

## A payment behind a backlog

**How it showed.** An independent tester found it on real processes, with no liar and no fault. A stranger paid 40,000 outputs of dust to a watched address, and a user then announced a payment at one device. Its peers denied that payment for 79 s.

**Cause.** The payment waited at the end of the device's list, behind dust that the peers had to acknowledge at 512 outputs a second. A peer that had once been told that it had all was told so with every later batch. The other devices lacked the payment too, so their inventories did not help.

**Fix.** A node takes that word back while more than 1,024 payments wait for a peer. If all of a node's peers do so, it catches up as it does after a start. If only one does, the node denies nothing for 3 s after each batch from it that brought a true new payment and promised more.
Only the peers whose lists it would wait for after a start count for that. A liar gains no time with old or false payments.

**Cost.** After a burst of dust, nodes say `not_ready` about mined deposits and unknown transactions, and streams report no deposits, for about 2 s for each 1,000 outputs. A Basalt block that is full of dust so costs about 45 s.
An announcement is taken in that time, but its answer is `not_ready` too.
A lying device or listed peer can keep a node at `not_ready` with one new payment every 3 s, and so can a stranger if the node has only a stranger's word. No format changed.

**Tests.** `a_node_takes_that_back_while_a_long_backlog_waits_for_the_peer` and `a_running_node_denies_nothing_while_a_listed_peer_brings_new_payments_and_has_more` fail without the fix.
In the tester's case, no node now denied the payment or left it out of a list. Both peers reported it after about 90 s.

## What the inventories leave open

**A payment that the devices have yet to name.** One node reports it, and another hears nothing that shows it. That lasts until the payment reaches the devices, and up to 5 s more. A backlog at a node that its peers do not list can prolong it, and so can liars around that node.
The node that denies cannot cure this. The first node [now does](#a-report-waits-for-the-devices).

**Four lying devices, and peers that lie too.** The node gets eight words. Four name what it has, and four name something that no peer gives it. Either the first four hide a payment, or the other four have made one up, and the node sees the same in both cases.
So a rule that refuses in the first case lets four liars silence every node in the second, with no help from its peers. More words would tell the two apart, but a node cannot demand them, since it must answer while seven devices are down.
Four liars can also make a node that is cut off deny a seal. `nor_does_it_if_four_devices_help_its_peers_to_hide_them` is the expected failure.

## The questions and the backlog, checked independently

On real processes, two networks each took about 240 payments in five epochs, with some 35 reorgs and 20 wipes or restarts. A second after the last wipe every node answered, and all then gave the same list. No run had a lying peer.

**A stranger could keep up a backlog for nothing.** It paid 3,000 outputs of dust once, and then announced those three transactions in turn, with one call a second for each node. An announcement moved its payments to the end of the list even if nothing had changed.
With the calls at the devices, none of the four nodes that were asked answered any question about deposits. With the calls at two public nodes that listed only each other, neither did. That lasted until the calls stopped. The build before this fix answered every question in both cases.

A payment that is told of again now keeps its place unless something about it has changed. `a_payment_that_is_announced_again_is_not_passed_on_again` failed before that repair.

Another tester ran that case again on real processes, with the calls at the devices, at one public node and at two. All four nodes answered every question. So they did while Basalt mined blocks, and when the dust was paid to the account that was asked about.
A reading of what else adds to the list found no other free way to keep up a backlog. Nobody tried one through the peer protocol.

## A report waits for the devices

**How it showed.** An independent tester saw denials on real processes for up to 3 s after a device had the payment, and for under a second with no fault at all. `a_node_denies_no_payment_that_the_devices_have_yet_to_name` was the expected failure.

**Cause.** A node reported a payment as soon as it had it. Other nodes wait only for what the devices have named.

**Fix.** A node reports a payment that lies at its address, or was stolen from it, only 8 s ([now 10 s](#a-device-that-is-behind-names-no-inventory)) after it has seen it in the inventories of four devices. One of four is honest, and passes it on to all the others.
They have it within 3 s, which allows for a short backlog or one lost batch, and name it within 5 s more. The wait grows by 25 ms for each page of payments, which is the time that a device takes to list them.
The rule holds for announcements, lookups, lists and streams. Forwarded and reclaimed payments do not wait, since Basalt shows them to every node.

- **Each payment waits on its own.** One that the devices never get holds up only the answers that contain it. One that is announced again unchanged does not wait again.
- **The node makes its answer first, and then holds it back.** If it made the answer anew, a stranger could withhold any account's list with one output of dust every few seconds. If it left the payment out, it might deny what another node has just reported.
- **A held answer takes no permit for long answers,** or a few such calls would stop all lists. It is charged to its connection. A stream goes on with its other events.
- **Four devices are enough.** So four liars among the eight words cannot hold a payment back, and eight devices that are up suffice. `wallet reclaim --scan` still works with the devices down.

**Cost.** In a simulated ring of 16 followers around 15 devices, with five payments a second, an announcement waited 8.8 to 15.4 s, and up to 16.2 s with only eight devices up.
On real processes, on an overloaded machine, a list took 10 to 14 s while a stranger kept announcing the account's dust.
The same wait falls on the first answers after each payment is mined, and after each start of a node. The node gives up after 25 s and says `not_ready`, although it has taken the announcement and has the payment forwarded.
A client needs a timeout of 30 s for these calls, and ours now have it. A node whose peers keep its payments from the devices refuses the answers that hold them. No format changed.
The lab's clients give up on any call after 1.5 s, so they no longer wait for the answer to an announcement.

**Tests.** The expected failure had only the node that denies. It now has both, and the second one's devices name the payment 7 s late. It fails without the fix, and so do these.

- `three_devices_cannot_have_a_payment_reported_and_four_cannot_hold_it_back` and `a_payment_that_the_devices_never_name_holds_up_no_other`, beside it.
- `a_follower_reports_a_payment_only_once_no_other_node_would_deny_it` and `it_does_so_with_only_eight_devices_up`, in the simulation.
- `no_route_reports_a_payment_before_the_devices_have_named_it` on real processes.

`a_stranger_that_keeps_announcing_an_accounts_dust_does_not_withhold_its_list` covers the other side.
It once counted the sealed entries among the newest 200, and failed under load as if a node had left some out. The first guess was the
recording of a large block in parts. But an announcement also has its address watched, and each node finds all 1,000 payments in its own time
after that seal. The sealed one is then the last of the list, behind 999 provisional ones. The test now compares whole lists, by output.

**Checked independently.** A tester announced payments at a network of 15 devices on real processes, and asked all 21 nodes for each payment and its account's list as soon as it had been reported.
In six of ten trials, four devices and a follower were paused, killed, or killed and some of them wiped, and came back just before the questions. None of the 420 answers lacked the payment, and an announcement took 8.5 to 13.5 s.
A payment to a retired set's address was listed at most 11 s after each node's wipe. A reorg that undoes a payment ends its wait, and the held answer then says `received`, which was true when the call began.
The lab's change loosens no check. It only counts a call that timed out as an announcement in its report, and announces the payment again three blocks later.

### What the wait leaves open

**Devices that fall far behind.** Four devices could lack the payment for longer than the wait, and still name their old inventories. A node that lacked it too, and heard those four, denied it. That was [fixed next](#a-device-that-is-behind-names-no-inventory).

No count of today's words can replace the wait. A denial may rest on any four devices, so a report would need 12 of 15, or all 15 against three liars. Four devices that are down would then withhold every list that holds dust, and in an emergency only eight are up.
Nor can a denial demand more of its eight words, since four liars could then [silence every node](#what-the-inventories-leave-open).

**Payments in the mempool.** The devices name none of them, so `unconfirmed` at one node promises nothing about another.

## A device that is behind names no inventory

**How it showed.** It was found by reading, and `nor_does_it_if_four_devices_fall_far_behind_the_others` was the expected failure. In the simulation, with the lookups of four devices and the followers failing, a follower denied a payment that another had reported.

**Cause.** A device took silence to mean that there were no new payments. Once it had caught up, it named its inventory for as long as its connections lasted.

**Fix.** A node hears only the first eight words, but a device can wait for any seven other devices. So the devices do the counting, and each makes two promises with its inventory.

- **Eight devices have all that is in it.** The device names a new inventory only once seven others have acknowledged the end of its list. Each of them has synced the payments to its disk first.
- **It holds all that eight devices had at most 10 s ago.** Each second, the device asks every other whether it has all their payments. The other answers once the end of its list has been acknowledged, and the answer counts once the asker has read Basalt as far.
  An inventory expires 10 s after the questions on which it rests, and the device then names none.

A node reports a payment 10.1 s after it has seen it in four inventories. By the first promise, eight devices had it when that wait began. By the second, every inventory that is named after the wait holds all that some eight devices had since then.
Any two sets of eight share a device, so each of those inventories holds the payment. No message has to arrive in time for this. It needs only steady clocks that run at the same rate, to within 1%.

Eight honest devices give each other all the answers that they need, so four liars can withhold nothing by keeping theirs back. The rules for a denial and the words of a roll call are unchanged.
We chose this over inventories that five devices sign. That design needs no clock, but it needs a new round of signatures and larger words, and does no better against liars while only eight devices are up.

**Cost.** In the simulated ring, an announcement now waits 11.2 to 18.2 s, where it waited 8.8 to 16.2 s. Each device sends each other two small messages a second, which are new in version 4 of the peer protocol. It also syncs its store in each step that adds a payment.
A node says `not_ready` about deposits while five of the eight devices that it hears name no inventory or lie. That now includes devices that are behind, and all devices while a backlog keeps their lists from ending or fewer than eight keep up.
From reading, some 100,000 outputs of dust make an inventory take so long to list that it expires before the next. While new payments keep coming, the gaps grow with the dust, and from some 400,000 on a device names nothing.

**Tests.** These three are in the simulation, and each failed before the fix.

- `no_node_denies_a_reported_payment_however_far_four_or_seven_devices_fall_behind` replaces the expected failure. That test scripted the devices' words, so it could not show a device that names nothing. The new one also checks that four such devices silence no other node.
- `a_payment_is_not_reported_while_eight_devices_lack_it` covers the first promise.
- `a_device_that_has_acknowledged_a_payment_still_has_it_after_a_power_cut` covers the sync.

`nor_does_it_if_they_name_their_old_inventories_until_those_expire` keeps the scripted case, with devices that are 10 s late.

The new messages shifted the simulation's random numbers, and four unrelated tests then no longer reached the state that they start from. They had reached it by luck. Three now do so by design, and the fourth searches for longer. What they assert is unchanged.

**Checked independently.** A tester found no wrong answer, and no refusal that outlasted its cause. These runs were on real processes, on an overloaded machine.

- Four or seven of 15 devices and two followers had failing lookups, and some trials also paused or killed them. In two of the five trials, seven of the other devices were then paused, and in one of those the eighth was restarted.
  Every node had the payment or refused, and all answered within 12 s of the mending. A build from before the fix gave no wrong answer there either, so only the simulation has shown the bug itself.
- With two payments a second and a Basalt block every 1.5 s, three nodes answered about 99% of the questions about unknown transactions, also through reorgs and with only eight devices up. An announcement took up to 17.1 s.
- With only eight up, one device's Basalt server then took 250 ms over each call. After about 30 s those nodes refused all such questions, where the older build still answered. At 1 s a call both builds refused, and both answered again once the server was quick.
- After 20,000 outputs of dust, with a block every 0.4 s, both builds refused for over a minute, and often after that. After 100,000, a network of four devices refused for about 270 s, and then answered over 90% of the questions.

In the simulation, four devices were patched to answer each comparison at once, never, or with absurd times and heights. Payments were still reported within 18.6 s, and none was denied while those four and up to three more were behind.
Each of the fix's three tests failed with just its own part removed: the expiry, the wait for acknowledgements, or the sync.

The tester also read the changes to the older tests, and found them as strict as before. The scripted case of 15 s cannot occur with honest devices now, and the simulation's devices stay behind for longer than that.
The four unrelated tests keep their assertions, and pass or fail as expected. The search for a rejoining in the middle of a round succeeds at its 188th try of 500, so another shift could make it miss again.

### What the majorities leave open

**A device that had the payment, and no longer stands for it.** It may have lost its disk, have been replaced, or lie. One such device and seven that are behind make eight that lack the payment. Each further one stands in for a device that is behind.

No rule can close this while eight devices must be enough. Suppose that only eight are up, so that a node must report on their word. Seven of them then go down, the other seven come up, and the eighth loses its disk or lies.
The eight that are now up say just what they would if the payment had never been made, and a node must answer on their word too.
`nor_is_it_denied_if_seven_devices_are_behind_and_an_eighth_loses_its_disk` is the expected failure.
