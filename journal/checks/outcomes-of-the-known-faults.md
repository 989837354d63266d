# The outcome of each fault that release 0.4.0 had on record

An independent reading of release 0.4.0 listed every way to fail that the project's own files recorded, and 27 places where its documents contradicted each other. This page gives each an outcome. The README's [known issues](../../README.md#known-issues) have those that stay open.

*Tried and failed* means that a cure was built or modelled and lost, or that a failure could not be repeated. *Impossible* has an argument, which is mostly reasoning alone. *No time* means that we built nothing, whatever we thought through.

## Losses

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| L1 | A spreadsheet rounds a list and its sum | Fixed | Only the payer's own `--total` confirms a list in a script, and a heading's unit cannot be overruled. See [the rounded list](../bugs/rounded-list-is-paid.md) and [the column of mBTC](../bugs/list-pays-mbtc-as-btc.md). |
| L2 | A reference is deleted, recased or rewritten | Fixed in part | [A shifted cell](../bugs/shifted-reference.md) is refused, and [other spellings](../bugs/twin-references.md) are found. Two unusual spellings remain, with expected failures. A column that is sorted alone makes a well-formed list, which no rule can tell from an intended one. |
| L3 | Five devices burn the reserve | Tried and failed | [Five designs](../members-refuse-waste.md) were built and measured against devices that adapt. Members' thrift falls to a stall (0.74 BTC a day at 20 sat/vB, as today), and without giving way it still allows 0.60 and refuses honest payouts. A limit that follows the price halves the burn at 20 sat/vB and changes nothing at 500. A ration cuts it to 0.21, but lets a pin hold the queue for 36 blocks. |
| L4 | Faulty devices and a fork 12 deep drop a saved withdrawal | Tried and failed | [A second round among the members](../members-second-round.md) keeps one history and progress in the model only while no member lies, forgets or pays in an emergency. The forking miner's own seat breaks it in 5 steps, and two thirds give up progress with half the weight. With secret tickets a miner with 15% keeps 94% of its forks. Refusing late rivals was only argued, apart from its odds. Two expected failures are back. |
| L5 | An override that waives the members drops a seal | Impossible | [Two histories look the same](../bugs/waiver-drops-a-saved-withdrawal.md) to everything that runs, and a rule that waits in one waits for ever in the other. No status recommends the waiver any more. `an_override_that_waives_the_members_after_such_a_restore_loses_no_withdrawal` is expected to fail. |
| L6 | A spender without its account, or `--new` twice, pays again | Fixed | [A spender's key](../bugs/spender-without-its-account.md) signs nothing until an account is named, and [`--new`](../bugs/new-pays-twice-or-not-at-all.md) makes the same reference on every machine. |
| L7 | A lost disk loses a new address | Fixed | The wallet [shows an address only once it is sealed](../bugs/wallet-shows-an-address-that-one-disk-holds.md). The API still answers at once, with `copied` false. |
| L8 | The reserve keeps a payment with no memo, or a short one | Fixed in part, under version 4; the rest impossible | A payment that is short of a memo for several accounts is [shared in proportion](../bugs/short-memo-deposit.md#a-memo-for-several-accounts): `under_the_fourth_rules_a_payment_that_is_short_of_its_memo_is_shared_in_proportion`. Nothing says whose a payment without a memo is. |
| L9 | Wipes in turn destroy the old blocks | Fixed in part | The node with [the last copy](../bugs/wipes-in-turn-destroy-the-old-blocks.md) raises an alarm, and the runbook forbids its wipe. Nothing can stop an operator from deleting a disk all the same. |
| L10 | A withdrawal to the vault's own address is lost | Fixed in part; no time for the rest | Nodes park such a block under version 1 too, which can split a network in mid-upgrade. A foreseen address needs [an address that depends on its election's last block](../bugs/mined-withdrawal-to-the-vault.md#what-would-close-the-rest), which was not built. Both have expected failures. |
| L11 | The reserve pays for a jump of the market | Impossible | The fee is bounded when a withdrawal is saved, and the market of its block is not. [Holding the default `max_fee`](../bugs/reserve-pays-for-a-jump.md#holding-the-maximum-fee) would cover about a hundredth of such a jump, and nothing of the sweeps. |
| L12 | Up to four devices raise fees | Tried and failed | [Refusing the script until five devices ask](../members-refuse-waste.md#one-device-and-the-witness) ends the inflated payouts (110% of the market), but six tests of stalled sessions then fail. The quarter for large payouts is the honest bid in a rising market, and the threat model now says so. |

## Wrong answers

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| W1 | The audit passes on the devices' word, or on a spoilt folder | Fixed | A pass on the devices' word has its own exit code, 5, so 0 rests on the two chains alone. The audit uses no memory that another user can change. [The entry](../bugs/audit-passes-on-the-devices-word.md); `an_audit_passes_an_emergency_without_seals_on_fresh_words_of_enough_devices` and `an_audit_does_not_go_on_from_a_memory_that_another_user_can_change_or_replace`. |
| W2 | The audit cannot see a theft at an unwatched address | Impossible, and the claim is corrected | To anyone but its owner, an address that no block records is a random Taproot key, so [no outsider can see its theft](../bugs/audit-passes-on-the-devices-word.md#deposits). The wallet gives out no such address by default, and the runbook now claims only recorded ones. Release 0.4.0 already checked a memo's epoch (`a_forward_that_names_another_set_than_that_of_the_address_is_found`). Letting a depositor name its own addresses was not built. |
| W3 | Half of an older federation answers from the past | Tried and failed | [A majority in every roll call](../bugs/minority-ignores-the-others.md#what-stays-open) silenced two survivors for good, in an earlier attempt. Nothing new was built: amending the threshold would be a feature. Its expected failure is back. |
| W4 | One device, or a copied hot key, hides a confirmation | Fixed in part, under version 4 | [A copied hot key counts for an hour](../bugs/hot-key-lies-for-a-day.md), and no longer for a day: `under_the_fourth_rules_a_hot_key_is_good_for_an_hour_at_most`. It still outlasts a reboot within that hour. Against a hostile device no fix exists while eight must be enough to answer, since two groups of eight can share only that one. |
| W5 | A stream from bare counts keeps a dead txid | Fixed in part | [Bare counts](../bugs/bare-counts-keep-a-dead-txid.md) hear every unconfirmed payment again. They hold nothing by which a node that missed a reorg of six or more could correct them. |
| W6 | A node that has joined denies old addresses and payments | Fixed, by saying `pruned` | A node that has joined [no longer denies a retired set's address](../bugs/joined-node-denies-a-retired-address.md). Its test checks the node's condition and not the route, and was not seen to fail. Lists that lack old payments already [end with `pruned`](../bugs/wiped-node-denies-a-reclaimable-payment.md), and so does an old exchange's feed. Such a node still cannot give those answers, since its snapshot and its server lack them. |
| W7 | A wait succeeds on a stranger's deposit | Fixed | Only [the exact amount at the account's own address](../bugs/wait-takes-a-customers-deposit.md) ends the wait. |
| W8 | A feed entry stays unattributed | No time | A correcting entry has the same flaw as [the options that lost](attack-deposits.md): a node that has joined cannot judge the sighting, so feeds would differ. Nothing was built. It has an expected failure. |
| W9 | A list lacks a deposit that is forwarded meanwhile | Fixed | A moved deposit [is listed at both places](../bugs/forward-between-pages.md). |
| W10 | A cancellation misses a near twin | Fixed | [A near twin](../bugs/twin-references.md) of a used reference is refused. |
| W11 | `pending` goes back to `saved`, and an early deposit has the wrong height | No time | Nothing was built. A node keeps no witnesses to send a payout again, and [a credit's height](../bugs/early-deposit-names-the-handover.md) would need a change of the books. Each half has an expected failure again. |
| W12 | A node that lags an upgrade raises a false alarm | Impossible for the releases that have shipped | Their programs cannot change. This one stops with `unknown_rules` and leaves its books unchanged, as `the_books_stop_unchanged_at_a_payout_that_posts_rules_which_this_build_lacks` shows. Nodes of 0.1.0 can no longer connect. |
| W13 | Two of the wallet's messages are wrong | Fixed | See [four small faults](../bugs/four-small-faults-of-the-wallet.md). |

## Stops

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| H1 | Five lost devices end seals | Tried and failed | [Seals by the emergency threshold](../bugs/five-lost-devices-end-seals.md) let one liar deny a seal, in an earlier attempt. A change of federation that Basalt orders would be a feature. `the_vault_moves_on_although_two_of_five_devices_are_lost` is expected to fail. |
| H2 | Credits and sweeps are late after a deep reorg | Fixed in part | [Three of its four causes](../bugs/late-after-a-deep-reorg.md#the-causes) are fixed, one of them only under version 4 and one only for sets of version 3 or later. The fourth is the harness's. Seed 30520200 [is traced](../bugs/late-after-a-deep-reorg.md#seed-30520200): the only node that knew the address never read the payment's block. New seeds 30930064 and 30930095 are slow and not stuck, and were not mended. |
| H3 | Both layers reboot, and payments wait for operators | Impossible without hardware | A member that has rebooted has the same inputs as one that was restored, and [the model](../members-vouch.md#what-each-condition-is-for) loses a seal if that one vouches. It also loses an emergency payout with less than two thirds. No test can demand otherwise until machines have a counter, which would be a feature. |
| H4 | One device stalls a recovery | No time | [Three cures fail on paper](../when-to-take-a-floor.md#one-hostile-device-when-a-recovery-needs-every-device-that-runs), among them a release by eleven, and none was built. Ten honest devices could not seal anyway, so the harm is that nodes fall silent. `a_needed_device_that_withholds_its_votes_cannot_silence_the_nodes` is new, and is expected to fail. |
| H5 | Basalt refuses a payout's input | Tried and failed | [A lot that drew other UTXOs after eight blocks](../refusals.md#a-payouts-input-looked-at-again) paid a lone withdrawal after ten. An independent test showed that it did not help behind a longer queue, and made withdrawals miss a block after an ordinary outage, so it was taken out. [Two refused deposits](../bugs/two-refused-deposits.md) no longer hold up the others for as long. |
| H6 | Any undone credit stops all payments | Tried and failed | [A standing allowance](../stops-and-holes-of-the-rules.md#a-small-loss-stops-payments-until-both-layers-accept-it) of 0.03 BTC let payments go on. It failed nine tests, since it breaks promise 268 that only operators accept a loss. |
| H7 | A restart forgets an accepted loss | Fixed | [The anchor keeps the acceptance](../bugs/restart-forgets-an-acceptance.md#fixed-in-the-anchor): `an_acceptance_outlasts_a_restart_and_no_old_disk_brings_back_one_that_was_taken_back`. A reboot must still forget it. |
| H8 | No tool moves the funds after a fatal alarm | Fixed in part; no time for the rest | [Silent nodes now halt](../bugs/long-rival-raises-no-alarm.md). A tool that founds a successor would be a feature, and has no expected failure: there is no command to call, and no node may choose between two saved histories by itself. |
| H9 | A spike uses up the limit, and its amendment blocks new rules | Fixed in part | Under version 4 new rules overtake fee settings, which release 0.4.0 forbids under older rules. Under any rules, [a stop that outlasts an election](../bugs/stop-blocks-new-rules.md) no longer blocks them: `new_rules_are_approved_although_a_stop_of_payouts_has_outlasted_an_election`. That was why the control of this row's case failed now and then. A higher limit still takes its week, which is promise 132. |
| H10 | A deep reorg in an emergency, without stale blocks | No time | Two cures [made a false block final](../bugs/40-deep-reorg-in-an-emergency.md#two-cures-for-that-stop-built) in an earlier attempt. Taking checked stale blocks from peers was not built. It would be sound with a block key, but with work alone a miner could make six that were never the best chain. Its expected failure is back. |
| H11 | The quorum dies in the middle of a seal | Impossible for current answers | [A dead quorum and a silent one look the same](../bugs/silence-in-the-middle-of-a-seal.md#two-stories-that-look-alike), and answering in one denies a seal in the other: `no_node_answers_without_a_seal_that_only_the_silent_devices_have`. Balances that are labelled as old would be a new feature of the API, so they have no expected failure. |
| H12 | Seals stay stopped after an attack by eleven devices | Fixed in part | A high number ends by itself after 40 s, through [the last resort of the floors](../bugs/46-twin-seals.md#what-is-still-open): `seals_resume_by_themselves_although_the_members_were_shown_a_high_number`. Members that were shown a seating which the others go round must still be wiped. That had no time, and has an expected failure. |
| H13 | A distant node never answers | Impossible | An answer needs a word that eight devices sign after the question, and promise 69 allows 3 s for it. [A longer wait worked and broke that promise](../bugs/far-nodes-never-answer.md#why-the-rest-has-no-fix), and a setting would break it too. The refusal is true, and a nearer node answers. Calling the devices through more hops was not tried again. |
| H14 | Slow hardware keys delay a withdrawal | Fixed in part | [Slow keys drop void work](../bugs/slow-keys-finish-void-work.md), which takes that wait from 137 s to under 80: `the_keys_do_not_finish_a_large_payout_that_a_block_has_made_void`. Both expected failures stay, mostly for waits to join a small pending payout, which were not traced. |
| H15 | A padded, pinned payout costs five blocks | Tried and failed | The same prototype ends the padded payout, at the same cost. A lock time cannot bind a witness. A related find, [a recipient who burns the reserve by pins](../bugs/recipient-burns-the-reserve.md), is fixed under version 4 for rises of under a tenth, and less for large payouts. |
| H16 | Stale forwards hold a set's deposits | Fixed in part | [Later deposits evict a stale forward](../bugs/stale-forward-blocks-a-reclaim.md) where that costs them nothing, which frees its connector and lets its owners reclaim. Without later deposits it stays. Eviction by the reserve was not built. |
| H17 | A drained baton stops payouts | Fixed in part, under version 4 | [The baton keeps a least balance](../bugs/drained-baton.md), and [users' fees now also count from behind an unpaid withdrawal](../bugs/sealed-fees-cannot-be-spent.md#fees-behind-an-unpaid-withdrawal). A baton that a nearly empty reserve has let drain still needs a top-up, and no rule about payouts can end that. The parts of skipped sets were not tried. |
| H18 | A pruning node cannot finish a list, and nobody seeks an archive | Fixed | `pay` sends the other rows and then fails, and a node [swaps its peers to find an archive](../bugs/node-does-not-seek-an-archive.md). The pruned row itself cannot be judged there, since the list of references lacks its terms. |
| H19 | Basalt's work falls under the floor, or all servers prune | No time | [Neither an amendable floor nor bare headers](../stops-and-holes-of-the-rules.md#the-floor-on-basalts-work) were built. The second has an expected failure, and arises only with a server that keeps fewer blocks than the guide demands. |
| H20 | A node keeps the wallet paging for ever | Fixed | The wallet [gives up aloud](../bugs/four-small-faults-of-the-wallet.md) after 500 pages with nothing new. |

## Security

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| S1 | A false server empties an older vault | Fixed | A signer [does not start](../bugs/older-networks-trusted-their-server.md) unless it can check Basalt's blocks, or its operator waives that. |
| S2 | Pools without signers lower the hashrate that a theft needs | Fixed in part, under version 4 | An election that few blocks decide needs up to 83% of the usual rate. In the model the bounds are 21% and 32% again while keys with signers make 30% of the blocks, and still 16% and 25% where they make a tenth. Where 20% to 30% sign, luck now voids up to 1.5% of honest elections. The whole cure counts several days' blocks, and was [modelled and not built](../thin-elections.md). `pools_without_signers_do_not_lower_the_hashrate_that_wins_a_third_or_a_half` |
| S3 | A node shows a thief's address | Fixed | A remote node's address [needs a genesis](../bugs/remote-node-shows-a-thiefs-address.md). |
| S4 | A restored signer reuses a nonce | No time | Nothing was built. A restored process has the same memory and inputs, so a fix needs a counter in hardware or nonces that are derived from the transaction with a proof. Its expected failure is back. |
| S5 | A key that moves vouches from old tips | Fixed in part | [Devices put a member in doubt](../bugs/returning-key-vouches-from-old-tips.md) when its key returns from another network identity: `a_member_whose_key_comes_back_from_another_machine_is_in_doubt_and_one_that_restarts_is_not`. They miss it if they restart meanwhile or the identity moves too. A key that runs on both sides of a split cannot be seen. |
| S6 | Floods keep holders in office, and stale headers hasten the deadline | Impossible | A flooded signer leaves the same blocks as one that is switched off. A majority that holds headers back gains one epoch over winning an election and refusing its handover. [The argument](../stops-and-holes-of-the-rules.md#flooded-signers-keep-the-holders-in-office) is by reasoning alone. |
| S7 | A spender floods the mempool almost for free | Fixed in part | A spender's room fell from 8,000 to 1,000 ready requests. It can have 1,000 held ones besides. We [reasoned through two changes](../bugs/spender-floods-for-free.md#what-is-left), each of which harms an honest list, and built neither. |
| S8 | The last approver halves the notice | Fixed in part; the rest tried and failed | An approver that does not mine no longer shortens the notice. For one that does, we [modelled two rules on Basalt's blocks](../delays-in-a-lag.md#counting-basalts-blocks-modelled). One gains two hours of the 72 lost if Basalt ran. The other bears three days, but adds a day to every notice and doubles a spender's day. No rule of validity can cure a spender's. |
| S9 | Strangers draw blocks without bound, or eclipse a node | Fixed; the eclipse is impossible to fix | [All strangers share 32 MB a second, in turns](../bugs/strangers-draw-blocks-without-bound.md) (`all_strangers_share_one_rate_of_blocks_in_turns_and_a_listed_peer_does_not_wait_for_them`). A node that lists no peer has nothing by which to tell an honest one, and says `not_ready`. |
| S10 | Strangers crowd out watches and requests | No time | Nothing was built beyond [the seven earlier cures](../bugs/strangers-crowd-others-out.md). The mempool's part has an expected failure again, and the three parts about watches and sponsors have none. |
| S11 | Timing shows who the members are | No time | `the_express_does_not_single_out_the_members` is expected to fail again. Decoys alone would not hide a member, since it has its own blocks first and devices pass it seals directly. |
| S12 | Test code or keys sit in the networked process | No time | A signer checks every parent (`a_signer_refuses_settings_below_an_open_directory_even_through_a_link`). The two settings are waivers that an operator must write. A workspace build warns and has no setting that switches its test code on (`settings_that_ask_for_fault_controls_or_the_adversary_are_refused`). Refusing it was not built, since our own tests run that build with keys. |
| S13 | A proof can be stale, and a past set can sign a second root | Impossible | A proof states its date, and [only every later block's body](../proofs-of-balances.md#left-open) could show that no newer snapshot exists. A second root takes both layers of a set [within two epochs of its term](attack-joining.md), when it is still assumed honest, and the audit finds it. Proofs and relays have since [been attacked](../bugs/nodes-word-is-called-proved.md). |

## Other promises

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| P1 | Coins stay with old signers | No time | [Two lower floors](../bugs/stranded-coins.md#a-lower-floor-for-valuable-coins-on-paper) were worked out on paper only: one is no floor, and the other helps only a vault of under about 850 UTXOs. Dust beyond the budget is impossible to move under promises 47 and 103. The floor has an expected failure again. |
| P2 | A term has no recycle | Impossible | No handover can be signed without a quorum, and an overdue withdrawal [holds the baton on purpose](../stops-and-holes-of-the-rules.md#a-term-without-a-recycle). Deriving takes seconds of a day's term. |
| P3 | The first promise omits ways to lose a withdrawal | Fixed | The README's first promise names every way, and the API's guide refers to it. |
| P4 | A burst of deposits slows other reads | No time | Bursts are [credited three times as fast](speed-at-the-limits.md), but the reads beside them were not timed again. |
| P5 | A join over a lossy link takes hours | Fixed in part | [Further connections](../joining-over-a-lossy-link.md) cut the join to 13 minutes with Reno, in one run. That is still six times a clean link's. |
| P6 | CPU time, replay and the audit miss their targets | Tried and failed | Work on [the cost of a block](../a-block-costs-what-it-holds.md) left the hard hour's CPU time [where it was](speed-at-the-limits.md#the-hard-hour). Replay and the audit were not worked on. |
| P7 | Sweeps are dear with over six members away | No time | Threshold signatures for a weighted, anonymous committee are a new protocol. Nothing was built. |
| P8 | A device lowers its stated height | Fixed in part; the rest tried and failed | [A mark under six blocks ahead is kept](../bugs/true-mark-is-lowered.md) where genesis demands a block key or work: `where_blocks_are_signed_it_waits_for_a_mark_that_is_under_six_blocks_ahead`. Keeping every mark stranded a device that had left a false signed branch. The rest has an expected failure. |
| P9 | A thief's spender loses a held payment and uses up references | Fixed in part; the rest impossible | Any request that made way for a revoked key's [comes back](../bugs/held-payment-stays-lost.md): `a_payment_that_waits_for_a_lower_fee_and_has_made_way_for_a_thiefs_comes_back_with_the_revocation`. A spender is appointed to use references, so its thief can too. |
| P10 | The benchmark merges first, and nothing has met real software | Fixed in part | The README says that three quarters are merged first. Bitcoin Core, hardware keys and systemd were not to be had. |
| P11 | A pause ends early, and an override is forgotten | Fixed | [Only running time ends a pause](../bugs/pause-ends-at-a-restart.md), and [the anchor keeps a waiting override](../bugs/joining-forgets-an-override.md): `a_pause_that_was_ordered_while_the_clock_and_the_chain_were_behind_lasts_three_days_through_a_restart` and `an_override_that_waits_outlasts_a_restart_but_neither_a_reboot_nor_its_own_effect`. |
| P12 | A store from 0.2.0 lacks repairs | Fixed | [All three repairs are back](../bugs/stores-of-0.2.0-lost-three-repairs.md), with their tests in `old_stores.rs`, each seen to fail. Two also mend a store that 0.4.0 has migrated. The third, for over four million watched addresses, does not. |

## Unexplained failures

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| U1 | A device stayed halted through `recover` | Tried and failed | [One more reading and 60 new seeds](left-to-check.md) of lost deposits under random faults found nothing. No new run on real processes was made. |
| U2 | Contradicted devices went silent without an alarm | Fixed | [A download never got beyond one batch of a rival fork](../bugs/long-rival-raises-no-alarm.md): `a_node_whose_seal_an_emergency_payout_contradicts_halts_however_long_the_fork_is`. The first story had been redrawn and no longer showed it, so its cause is inferred. |
| U3 | A hidden seal may share the recovery seal's number | Fixed | [The model of progress](../when-to-take-a-floor.md#when) has the leaders' order, and shows the stall. A quorum now takes floors after 40 s, and `each_rule_that_the_last_release_lacked_is_needed` fails to go on without that. No story of the simulation stages it. |
| U4 | A snapshot test failed once with `WrongFeed` | Tried and failed | The simulation replays exactly, so load cannot matter, and the failing commit was not noted. None of 29 new seeds that join by snapshot had a wrong feed. |
| U5 | Two tests failed once under heavy load | Tried and failed | [The timeout repeats under starvation](weakened-tests-and-unexplained-failures.md#failures-that-had-been-seen-once), in a setup that derives 300,000 addresses at seven nodes. The other test passed three times on the same cores. |
| U6 | Two recoveries were slow | Fixed in part | [A pool waited out a dead handshake](weakened-tests-and-unexplained-failures.md#failures-that-had-been-seen-once), which took up to 7.8 s in a staging and now takes 2.2. The 102 s were not seen again. |
| U7 | An audit stayed undecided, and an epoch had no seating | Tried and failed | Four audits passed after a staged `seating_undecided`. The epoch without a set was not staged. |
| U8 | Deposits, sweeps and two payouts were late | No time, but for one part | The late payouts [are traced](../where-the-time-goes.md#why-the-last-ones-were-last) to a full payout, or to a handover that a reorg returned with its sweeps, which now has an expected failure. The late deposits were seen before sets had four connectors. They and the late sweeps were not traced. |
| U9 | Stories fail under a new draw | No time | No story was played under other draws. Seed 2101427 passes, and [its stall was the simulated operators'](../bugs/seed-2101909.md). |
| U10 | The lab's reorg fails while all devices are down | Fixed | The branch's mend was in. [The lab knew no height for 8 s](../bugs/lab-is-blind-after-the-devices-die.md), so events came late, and on older networks every attempt failed: `a_reorg_succeeds_while_every_device_is_down_…`. |
| U11 | A fix's test was never seen to fail | Fixed | Without its fix the test failed in only three runs of four. [It no longer depends on the txids' luck](seeing-tests-fail.md#the-tests-since-release-040). |

## Weakened tests

| Row | Fault | Outcome | Evidence |
|---|---|---|---|
| T1 | 76 expected failures were retired | Fixed in part | The other rows restore their own expected failures. Of the 76 retired tests, [three belong to no row](weakened-tests-and-unexplained-failures.md#the-retired-expected-failures), and one of those could be fixed in part: a dearer crowd of deposits holds up a payment. It has no expected failure. |
| T2 | Neither check of all promises passed, and three changes went unreviewed | No time, but reviewed | [Two of the four changes](weakened-tests-and-unexplained-failures.md#changes-that-we-reviewed-and-left) are as strict, `refusals_true` is tightened, and the excuse for older sets is still wider than it need be. No whole check was played, since one takes 20 quiet cores. |
| T3 | Nine promises became weaker | No time | The promises 49, 53, 73, 159, 199, 212, 229, 254 and 317 keep their remarks in the list. Their harms are the rows L3, S2, W9, L12, H16, W8 and L2. Promise 254 has an upgrade step, and 317 has a test under the newest rules again. |
| T4 | Three tests of lasting harm were deleted | Impossible | The false halt and the silenced alerts [give the code the same input as a harmless case](weakened-tests-and-unexplained-failures.md#changes-that-we-reviewed-and-left), so no fix could pass those tests. The lost watch is L7, which the wallet now avoids. |
| T5 | Most seeds, the fuzzers and the large models were not run | Fixed in part | [610 new seeds](weakened-tests-and-unexplained-failures.md#new-seeds) were played, and two ended late. All 80 that release 0.4.0 founds passed. The fuzzers, the large models and the hostile hour were not run. |
| T6 | A test and a judge changed after they failed | Fixed in part | The test takes two exact bids and nothing between, which is stricter than its old bound. The bids are not staged separately, and the judge of seed 30410055 was not reviewed again. |
| T7 | The simulation excuses three things | Fixed in part | The simulation allows one connector under old rules again. [The excuse in `compare_feeds` stays](weakened-tests-and-unexplained-failures.md#changes-that-we-reviewed-and-left), and only stories have operators who err. |
| T8 | Three tests demand too little | Fixed | A written history must pass both audits. `while_only_the_members_have_vouched_for_it_…` and `under_the_newest_rules_a_winner_that_enrols_…` cover the other two. |
| T9 | The probe and the checker have gaps | Fixed in part | The probe sends withdrawals to nodes that prune, and `both-layers-reboot` exercises `cold_devices_wait`. Both scenarios passed. The probe still asks no faulted relay, and keeps its looser bound on `pruned`. |
| T10 | Three workloads were eased | Impossible | [Neither old workload can show what it did](weakened-tests-and-unexplained-failures.md#changes-that-we-reviewed-and-left): four hostile devices no longer reach the limit, and the old payroll cannot fit seven blocks. The two stories of slow devices keep their expected failures (H14). |
| T11 | No script runs the ignored tests | Fixed | `scripts/test --long` runs all eight. Five passed, the election's bound was stopped after 6 of 22 cases, and the views of deposits were not run again. [The test of feeds](weakened-tests-and-unexplained-failures.md#the-long-tests) found late work in 3 of 48 seeds, and is now expected to fail. |
| T12 | About 30 tests were never seen to fail | Fixed in part | The founding marks' repair has a test that fails without it, and the check of the supply already reads undo data. [36 edits of newer fixes](seeing-tests-fail.md#the-tests-since-release-040) were tried, and one test that passed by chance is mended. The 30 older fixes were not removed. |

## Contradictions

| Row | Subject | Outcome | Evidence |
|---|---|---|---|
| C1 | When a saved withdrawal can be lost | Fixed | The first promise names every way, and the API's guide refers to it. |
| C2 | When a power cut needs operators | Fixed | The README and the changelog refer to the list in the guide to recovery. |
| C3 | What four hostile devices can do | Fixed in the documents | The threat model's table now says that four devices cannot stop the seals that 11 honest ones can make, or halt a node before a deadline. The rest is H4 and L4. |
| C4 | The last copy of a block | Fixed | The alarm `last_copy` makes the guide's claim true. |
| C5 | Where a cursor works | Fixed | The guides say where a cursor gets `pruned`, and which payments a joined node lacks. |
| C6 | Repeated events | Fixed | The API's guide says that a reorg of seven payouts can repeat earlier ones. A cursor's locator is too short to do better. |
| C7 | Paging | Fixed | The code changed: a list no longer lacks a deposit. |
| C8 | Large deposits in a rising market | Fixed in the documents | The API's guide now names the exception for the script. The code cannot follow the old sentence without letting signers who stall raise a depositor's fee (promise 313). |
| C9 | Nothing stranded | Fixed in the documents | Promise 4 now names the floor, `fee_cap`, the daily limit and the dust budget. The floor remains a bug (P1). |
| C10 | What the audit trusts | Fixed | Exit code 0 now rests on the two chains alone, and the runbook claims only recorded addresses. See W1 and W2. |
| C11 | Trust in Basalt's server | Fixed | All four places say that a server is checked for blocks and believed about the mempool and fees. The threat model names the holder of the block key. |
| C12 | Contradicting a vote | Fixed in the documents | recovery.md now says that a device never signs for a rival, and may vote nil. [Silence in such rounds stopped seals](../bugs/nil-after-a-forgotten-vote.md), in an earlier attempt. Its expected failure is back. |
| C13 | The recovery seal's number | Fixed in the documents | recovery.md now says that a hidden seal can share the number, and what ends that. See U3. |
| C14 | Waste by four devices | Fixed in the documents | The threat model now gives the list's figures. The quarter is what honest devices bid in a rising market, so the code stays. |
| C15 | The bound on fees | Fixed, under version 4 | What was spent [counts against an amended limit](../bugs/amendment-refills-the-limit.md): `what_devices_have_burnt_still_counts_once_the_limit_is_amended`. The threat model already names the top-up's sweep as the one exception to "never from what users are owed". |
| C16 | Who is in the committee | Fixed in the documents | A seat [needs a signer](../seats-need-a-signer.md), or a pool that does nothing stops the vault. The README now says so. |
| C17 | The benchmark's recycle | Fixed | The README says that three quarters are merged first. |
| C18 | What a proof trusts | Fixed | Both guides name the past signers' keys. |
| C19 | What counts as a bug | Fixed in the documents | testing.md now says how a promise is replaced, and both it and the list say that a broken promise is in the README if a fix could mend it, and in the threat model otherwise. |
| C20 | A pool that prunes | Fixed | The pool's settings no longer have the index. |
| C21 | The largest body | Fixed | The guide has the code's limit, which the largest block needs. |
| C22 | A pruned reference | Fixed | The guides and the list say `reference_used`, which is the safe answer. |
| C23 | The override's fields | Fixed in the documents | The API of 0.4.0 takes `newest_seal`, so it stays. It waits for the members and devices like any override, and takes no waiver. The changelog's line was wrong. |
| C24 | An address with no time left | Fixed | The guide says when `good_for_seconds` is 0, and the example waits for more. |
| C25 | Promises that cite missing headings | Fixed in the documents | All sixteen cite today's headings, and the signing policy states 309, 310 and 312. |
| C26 | What runs the guides' commands | Fixed in the documents | Promise 249 names the two scripts, and says that nothing runs the runbook's other blocks. |
| C27 | Remarks on documents that have changed | Fixed in the documents | Promise 4's remark points to the threat model, and promise 15's is gone. |

## What the reading called unavoidable

It found no fix for eleven kinds of harm, and nor have we. They are in [the threat model](../../docs/security.md#what-is-not-protected), and in the two sortings of [the network's](../sorting-the-network-risks.md) and [custody's risks](../sorting-the-custody-risks.md).
