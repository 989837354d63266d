# Seeing the tests fail

Many tests were written together with their fixes, and nobody had seen them fail. Someone who wrote none of those fixes put the old behaviour back, each piece behind its own environment variable, so that one build served dozens of them. Each test then ran with and without its variable.

These are small edits of today's code, and not the old commits. Where a test guards against a fix going too far, the edit makes it go too far.

## What failed

Each of these tests passed as the code stands, and failed with each edit in its row.

| Test | Edits |
|---|---|
| `its_own_vote_stops_a_founder_…` | A founder ignores its own vote. |
| `a_restart_revokes_the_earlier_hot_keys_…` | Nothing is revoked. |
| `an_old_or_empty_disk_never_leaves_…` | Starts of different histories are compared. A reboot continues the old history. |
| `a_spare_with_a_copy_of_the_disk_…` | A reboot continues the old history. |
| `a_coordinators_message_counts_only_…` | Its age, term, certificate or signature is not checked. |
| `a_block_must_meet_its_parents_target_…` | Work is not checked. |
| `a_separate_signer_follows_no_server_…` | The login is not checked. |
| `a_proxy_may_forbid_that_call_…` | An unusual refusal is an error. |
| `a_node_with_keys_believes_the_first_user_…` | Any later user is believed. |
| `a_server_that_is_slow_to_accept_…` | The first look gives up after a second. |
| `survivors_of_an_undecided_seating_…` | The vault, the seals or the status ignore the doubt. |
| `a_sound_store_keeps_its_rows_…` | The store is refused. |
| `in_a_fifth_twin_it_survives_although_only_…`, `an_unbacked_withdrawal_outlasts_a_hundred_…` | Unbacked requests are dropped at once. |
| `a_node_leaves_a_longer_false_branch_…` | It never leaves. |
| `a_node_keeps_its_books_while_…` | It leaves without the devices' word. |
| `a_device_that_has_stated_the_false_height_…` | The mark is never lowered. |
| `a_device_does_not_take_back_a_height_…` | One witness fewer is enough. |
| `a_payment_is_found_although_the_node_…` | A keeper answers before it writes. |
| `addresses_that_a_peer_keeps_…` | Peers keep nothing. |
| `a_strangers_flood_is_bounded_…` | Strangers share the known peers' list. |
| `the_watches_that_a_node_keeps_…` | The gauge leaves them out. |
| `a_long_queue_of_watches_…` | The awaited watches are not consulted. |
| `an_undone_deposit_counts_as_lost_…` | No deposit is stuck. |
| `a_stuck_deposit_holds_up_no_withdrawal_…` | Payouts count unswept deposits as lost. |
| `a_comma_before_the_amount_…`, `a_comma_too_many_…` | A row's length is judged as before. |
| `a_total_that_a_comma_has_cut_…` | The total, or either kind of comment, is not checked. |
| `a_purchase_that_still_waits_at_midnight_…` | Waiting purchases are left out. |
| `a_halted_node_that_restarts_…` | The alarm needs a confirmation by peers. |
| `a_new_deposit_has_its_own_line_…` | The rest gets no line. |
| `a_client_can_name_the_customer_…` | Nothing is traced. |
| `an_unreadable_record_is_replaced_…` | The error ends the start. |
| `unreadable_slots_leave_…` | Any readable value is trusted. |
| `two_conflicting_votes_convict_…` | Proofs are not stored. |
| `a_calm_waits_for_the_recycle_…` | The checker is not brought up to date. |
| `a_node_that_derives_an_address_late_…` | No verdict is taken back. |
| `the_address_of_winners_that_lost_…` | Every derived set counts. |
| `overtaken_winners_count_again_…` | They always count, or never do. |
| The five tests of [joint forwards](../joint-forwards-outside-halts.md) | There are none outside halts, no turns or no lot. They are always priced for the script, or always allowed. Each test failed with the edits of its own rule. |
| `the_wallet_makes_a_request_at_a_node_…` | The list needs both chains. |
| `a_redeposit_leaves_a_payment_that_is_credited_…`, `…_whose_earlier_redeposit_…` | The wallet does not look for the credit. |
| `a_short_message_that_names_a_long_block_…` | Either read is free. |
| `a_reorg_that_undoes_the_sweeps_…` | Progress goes on from what was shown. |
| `the_sender_of_a_bad_partial_signature_is_not_…` | Culprits are not marked. |
| `a_deposit_that_nobody_sweeps_…` | No sweep is late. |
| `voiding_reaches_the_stock_…`, `a_signer_whose_clock_jumps_…` | No nonce is voided. |
| `a_block_whose_time_lags_…`, `a_block_has_waited_since_…` | The measure is always zero. |
| `a_confirmation_that_a_mined_payout_…` | It is judged only once the device has caught up. |
| `the_anchor_overrules_a_disk_…` | A pause alone counts as a record. |
| `the_highest_offer_that_has_not_expired_…`, `a_signature_for_which_there_is_no_room_…` | A third signature is dropped in silence. |
| `a_renewal_from_before_or_after_…` | A reorg returns the block's own signature. |
| `a_stream_sends_a_ready_status_only_…` | The status does not wait for the read. |
| `the_audit_trusts_the_same_authorities_…` | Basalt's client gets no authority. |
| `a_signed_file_is_refused_if_only_its_fees_…`, `a_signed_file_that_cannot_raise_…` | The check is left out. |
| `a_request_that_was_filed_but_not_yet_sent_…` | The balance is not read again. |
| `a_lost_cancellation_is_not_sent_…` | Only the request itself is checked. |
| `a_list_of_requests_may_start_over` | It may not. |
| `overstated_heights_lapse_…` | They never do. |
| `a_payment_to_an_address_that_only_the_wallet_…` | The wallet reminds nobody. |
| `a_cancelled_request_is_still_called_…`, `a_recorded_request_that_loses_a_reorg_…` | Cancellations are not stored. |
| `after_two_dials_have_crossed_…` | Neither side holds back. |
| `a_forward_that_blocks_leave_out_…` | It is never raised. |
| `founders_and_nodes_refuse_a_network_…` | A minority's emergency threshold is accepted. |
| `a_watch_that_was_outbid_can_be_bought_…` | The mempool keeps it. |

## What did not

- **The check of the Basalt server's user could be left out of a node's client,** and its test passed, since that calls the check directly. A test cannot become another user, but a client that checks writes nothing until its connection is accepted.
  `no_client_with_keys_writes_before_it_knows_who_has_accepted` demands that, and fails if either kind of client lacks the check.
- **A node that slept from one recovery into the next could keep its acceptance,** and the tests of acceptances passed. So did our first new one, because its node got the seals before it read Basalt.
  `a_node_that_slept_from_one_recovery_into_the_next_accepts_no_later_loss` has the other order, and fails without the fix.

## What is left

We began with every test of which the journal said that nobody had seen it fail, and went on to some of which it said nothing. About 30 other bugs' files still say nothing either way.

Nobody has seen the simulation fail a run for [a device that stays cold](tests-that-were-changed.md#the-simulations-wait-for-a-wiped-device).

## The tests since release 0.4.0

A second round used the same method at 84049d88, with 36 edits in one build. Each test below failed with each edit in its row.

| Test | Edits |
|---|---|
| `from_version_4_on_a_reference_in_mixed_case_…` | The branch, or the list of references, lacks the mark. |
| `no_other_letter_case_of_a_paid_or_waiting_…` | A waiting request shows no mark. The wallet asks for none. |
| `a_key_is_known_as_a_spender_…` | Waiting requests do not count. Strangers' appointments do not sort last. |
| `what_a_new_spender_has_paid_…` | The spender's own account is not consulted. |
| `a_stream_that_has_spent_all_it_may_…` | Streams spend their client's calls. |
| The four tests of `shared_events` | An event outlasts a reorg, is copied, is never dropped, or is never charged. |
| `each_event_has_its_own_id_…` | A batch keeps its first event's payouts. |
| `it_takes_one_event_of_any_length_…` | There is no limit. The test then never ends, and we stopped it after five minutes. |
| `bare_counts_hear_their_unconfirmed_…` | Bare counts are believed. |
| `a_page_is_slow_only_if_…` | The quickest page is not noted. |
| The three tests of `spread` | Connections never grow, never shrink, or always grow. |
| The three tests of `extra_connections` | An anonymous node makes them, they take any message, or a ban hits only the extra one. |
| `a_peer_that_prunes_is_no_second_copy_…` | No peer says that it prunes. |
| `a_snapshot_keeps_its_chunks_…` | An unreadable manifest keeps no chunk. |
| `a_long_rival_branch_is_fetched_…` | Every batch is charged, or a second climb is free too. |
| `an_override_beside_another_holder_…` | The order is obeyed at once. |
| `after_a_quick_payout_the_next_is_proposed_alone_…` | There is no hush. |
| `a_few_withdrawals_do_not_wait_…`, `they_do_wait_if_children_…` | A payout never grows at once, or does so under any rules. |
| `where_the_rules_give_a_set_one_connector_…` | No spare is asked for. |
| `a_device_rests_from_roll_calls_after_a_seal_…` | It rests only after a block. |
| `a_vote_goes_to_the_devices_in_the_order_…` | The devices are not sorted. |
| `members_vouch_for_founders_that_have_lost_their_marks_…` | A member's mark counts under any rules. |
| `under_the_newest_rules_a_winner_that_enrols_…` | No election counts as unseated under those rules. |

Two tests passed with an edit:

- **`of_payments_that_are_saved_at_once_the_wait_reports_the_earliest` passed once in four runs** with a wallet that goes by the least txid. Its txids are random, and the earliest of eight is the least in one run of eight. It now releases the payments from one that is followed by a lesser txid.
- `fifty_streams_get_every_event_…` passes although streams spend their client's calls. The unit test above is the one that guards that.

We did not remove the fixes of recoveries, receipts, bids or the Basalt client.
