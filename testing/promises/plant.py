#!/usr/bin/env python3
"""Shows that the judge can fail: `plant.py DIR` plants one fault at a time in a real run's record, and expects more complaints from the checks named.

Each fault is planted in every part that has something to plant it in. It must be caught in all of those, and there must be one.
`plant.py DIR PATTERN` plants only those whose name, check or module matches.
"""

import copy
import gc
import multiprocessing
import os
import re
import sys
from pathlib import Path
from types import SimpleNamespace

import plant_additions  # noqa: F401
import plant_answers  # noqa: F401
import plant_operations  # noqa: F401
import plant_staged  # noqa: F401
from basalt_format import SEATS, commitment_of, policy_leaf
from checks import outcome
from checks.recycles import Doubt, _term
from parts import folders_of
from planting import PLANTS, NothingToPlantError, caught_by
from reader.blocks import Extension
from record import NEVER, Record


def a_payout(record):
    payouts = record.vault.payouts
    return next(tx for tx in payouts[len(payouts) // 3 :] if len(tx.payments) > 3)


def add_to(tx, vout, sats):
    tx.outs[vout] = (tx.outs[vout][0] + sats, tx.outs[vout][1])


def a_saved_answer(record, wanted):
    return next(
        (call, id, status) for call, id, status, saved in reversed(record.told) if saved and "withdrawal" in status and wanted(call, id)
    )


def deny(record, wanted):
    call, id, _ = a_saved_answer(record, wanted)
    call.reply[call.body["ids"].index(id)] = None


@caught_by("never_twice", "only_withdrawals")
def a_payment_is_made_twice(record):
    tx = a_payout(record)
    tx.outs.append(tx.outs[2])


@caught_by("saved_paid", "depth12_paid", "only_withdrawals")
def payments_go_to_a_thief(record):
    tx = a_payout(record)
    tx.outs[2 : 2 + len(tx.payments)] = [(value, "0014" + "ee" * 20) for value, _ in tx.payments]


@caught_by("in_order")
def two_payments_change_places(record):
    outs = a_payout(record).outs
    outs[2], outs[3] = outs[3], outs[2]


@caught_by("baton")
def a_payout_does_not_spend_the_baton(record):
    a_payout(record).ins.insert(0, record.vault.payouts[0].ins[0])


@caught_by("both_layers")
def the_devices_sign_alone(record):
    tx = a_payout(record)
    signers = record.elections.sets[record.epoch_of[tx.coins[0][1]]]
    tx.witnesses[0] = [b""] * len(signers.members) + [b"s" * 64] * SEATS + [policy_leaf(signers, False), b"control"]


@caught_by("sweeps_whole")
def a_sweep_loses_coins(record):
    tx = record.vault.sweeps[0]
    tx.outs[0] = (400, tx.outs[0][1])


@caught_by("nothing_stranded", "vault_figures")
def a_coin_stays_behind(record):
    record.basalt[3].append(SimpleNamespace(txid="ab" * 32, ins=[], outs=[(5000, record.scripts[0])], witnesses=[]))


@caught_by("every_boundary")
def the_baton_skips_sets_for_no_reason(record):
    """Each is still named as skipped, so only the blocks that it could have used give it away."""
    for tx in record.vault.payouts[:-1]:
        tx.outs[0] = (tx.outs[0][0], record.scripts[0])
    last = record.vault.payouts[-1]
    skipped = b"".join(bytes.fromhex(script[4:]) + b"\0" for script in record.scripts.values())
    last.outs[1] = (0, commitment_of(last)._replace(handover=bytes(8) + skipped).script().hex())


@caught_by("every_boundary")
def the_baton_skips_sets_in_a_split_that_leaves_a_quorum(record):
    the_baton_skips_sets_for_no_reason(record)
    record.lines["act"] = [SimpleNamespace(t=time, name="uneven_split", stops_payments=True) for time in (0, NEVER)]
    record.lines["fault"] = [SimpleNamespace(t=1, do="partition", nodes=["device-0", "device-1", "device-2"])]
    record.lines["ready"] = record.lines["leap"] = record.lines["refusing"] = []


@caught_by("every_boundary")
def payouts_skip_sets_on_a_starved_machine(record):
    the_baton_skips_sets_for_no_reason(record)
    record.lines["starved"] = [SimpleNamespace(since=0, till=NEVER, share=1)]


@caught_by("every_boundary")
def nothing_is_signed_for_whole_epochs_on_a_quiet_machine(record):
    the_baton_skips_sets_for_no_reason(record)
    for tx in record.vault.payouts:
        tx.outs[1] = (0, commitment_of(tx)._replace(height=0).script().hex())
    record.lines["starved"] = []


@caught_by("every_boundary")
def sets_are_skipped_in_a_market_above_the_cap(record):
    nothing_is_signed_for_whole_epochs_on_a_quiet_machine(record)
    first, rate = min(call.t for call in record.replies("/status")), 1.5 * record.elections.limits.fees_at(0).fee_cap / 1000
    fault = SimpleNamespace(t=first - 0.1, do="market_rate", nodes=["basalt"], sat_per_vb=rate)
    record.lines["fault"] = sorted([fault] + [each for each in record.lines["fault"] if each.do != "market_rate"], key=lambda each: each.t)


@caught_by("every_boundary")
def payouts_skip_sets_while_an_act_seems_to_have_taken_the_quorum(record):
    the_baton_skips_sets_in_a_split_that_leaves_a_quorum(record)
    record.lines["fault"][0].nodes = [f"device-{number}" for number in range(8)]


@caught_by("every_boundary")
def the_newest_set_never_gets_the_baton(record):
    *_, home, newest, later = record.vault.held
    for tx in record.vault.payouts:
        if tx.outs[0][1] in (newest, later):
            tx.outs[0] = (tx.outs[0][0], home)
    epoch = record.epoch_of[newest]
    forget_sets(record, [each for each in record.scripts if each > epoch])
    del record.blocks[(epoch + 2) * record.params.epoch_blocks - 1 :]


@caught_by("holders_follow_the_baton")
def an_election_closes_on_a_holder_that_never_had_the_baton(record):
    record.elections.closers[1].holder = 2


@caught_by("holders_follow_the_baton")
def a_block_names_a_holder_that_has_passed_the_baton_on(record):
    record.blocks[-1].holder = 0


def skip_one_set(record, lapsed):
    """The baton goes past the first set that it went to, and the next handover lists that set."""
    home, skipped, heir, *_ = record.vault.held
    first, second = (next(tx for tx in record.vault.payouts if tx.outs[0][1] == script) for script in (skipped, heir))
    for tx in record.vault.payouts:
        if tx.outs[0][1] == skipped:
            tx.outs[0] = (tx.outs[0][0], home)
    before, after = commitment_of(first), commitment_of(second)
    handover = after.handover[:8] + before.handover[8:] + bytes.fromhex(skipped[4:]) + bytes([lapsed]) + after.handover[8:]
    first.outs[1] = (0, before._replace(handover=b"").script().hex())
    second.outs[1] = (0, after._replace(handover=handover).script().hex())
    return record.epoch_of[skipped]


@caught_by("handovers_name_every_set")
def a_set_that_took_office_is_called_lapsed(record):
    skip_one_set(record, lapsed=True)


@caught_by("handovers_name_every_set")
def a_set_that_never_took_office_is_not_called_lapsed(record):
    forget_sets(record, [skip_one_set(record, lapsed=False)])


@caught_by("no_false_halt")
def a_node_halts_long_after_the_recovery_from_a_deep_reorg(record):
    record.lines["fault"].insert(0, SimpleNamespace(t=record.lines["act"][0].t, do="reorg", depth=6, nodes=["basalt"]))
    record.replies("/status")[-1].reply["alarms"] = [{"name": "credit_undone", "stops_signing": True}]


@caught_by("cold_devices_wait", "cold_devices_answer_nobody")
def devices_go_on_by_themselves_after_all_have_rebooted(record):
    devices = [f"device-{number}" for number in range(SEATS)]
    record.lines["fault"].insert(0, SimpleNamespace(t=record.lines["ready"][0].t, do="reboot", nodes=devices))


@caught_by("depth_means_saved")
def an_unsealed_withdrawal_is_called_twelve_deep(record):
    next(status for _, _, status, saved in record.told if status and not saved)["depth"] = 12


def feed_entries(record):
    """Every copy of one entry of the feed, each with the list that holds it."""
    told = [(call.reply["items"], entry) for call in record.replies(".*/deposit-feed.*") for entry in call.reply["items"]]
    cursor = next(entry["cursor"] for _, entry in told if entry["kind"] == "saved")
    return [(items, entry) for items, entry in told if entry["cursor"] == cursor]


@caught_by("customer_addresses")
def a_customer_is_given_the_address_of_another(record):
    given = [call.reply["addresses"][0] for call in record.replies(".*/deposit-addresses.*")]
    given[0]["script"] = next(each["script"] for each in given if each["customer"] != given[0]["customer"])


@caught_by("feed_exact")
def every_node_names_the_wrong_customer(record):
    for _, entry in feed_entries(record):
        entry["customer"] += 1


@caught_by("feed_complete")
def every_node_leaves_a_deposit_out_of_the_feed(record):
    for items, entry in feed_entries(record):
        items.remove(entry)


@caught_by("feeds_agree")
def one_node_skips_an_entry_of_the_feed(record):
    call = copy.deepcopy(next(call for call in record.replies(".*/deposit-feed.*") if call.reply["items"]))
    del call.reply["items"][0]
    record.lines["call"].append(call)


def forget_sets(record, epochs):
    for call in record.replies("/committees.*"):
        call.reply["items"] = [each for each in call.reply["items"] if each["epoch"] not in epochs]


def unseat(record, dead_devices, late=0, early=0):
    """The first set that got the baton never takes office. Devices are dead during its term, but for some seconds at either end."""
    epoch = record.epoch_of[list(record.vault.held)[1]]
    start, end = _term(record, epoch)
    devices = [record.names[key] for key in record.elections.sets[0].devices[:dead_devices]]
    forget_sets(record, [epoch])
    record.lines["act"].insert(0, SimpleNamespace(t=0, name="no_quorum", stops_payments=True))
    record.lines["act"] = [act for act in record.lines["act"] if not 0 < act.t <= end]
    record.lines["fault"] = [SimpleNamespace(t=start + late, do="kill", nodes=devices)] + [
        fault for fault in record.lines["fault"] if fault.t > record.lines["act"][1].t
    ]
    record.lines["ready"] = [SimpleNamespace(t=end - early)] + [ready for ready in record.lines["ready"] if ready.t > end]


@caught_by("every_boundary")
def a_set_never_takes_office_while_only_four_devices_are_dead(record):
    unseat(record, dead_devices=4)


@caught_by("every_boundary")
def a_set_never_takes_office_although_its_term_began_with_a_quorum(record):
    unseat(record, dead_devices=5, late=1)


@caught_by("every_boundary")
def a_set_never_takes_office_although_its_term_ended_with_a_quorum(record):
    unseat(record, dead_devices=5, early=1)


@caught_by("every_boundary")
def devices_are_back_for_nine_seconds_and_neither_ready_nor_seat_the_set(record):
    _, end = _term(record, record.epoch_of[list(record.vault.held)[1]])
    unseat(record, dead_devices=5)
    record.lines["fault"].insert(1, SimpleNamespace(t=end - 9, do="start", nodes=record.lines["fault"][0].nodes))
    record.lines["starved"] = []


@caught_by("every_boundary")
def a_set_never_takes_office_while_devices_seal_and_refuse_to_pay(record):
    unseat(record, dead_devices=0)
    record.lines["refusing"].append(SimpleNamespace(t=1))


@caught_by("every_boundary")
def sets_stop_taking_office_for_good(record):
    forget_sets(record, record.scripts.keys() - {0})


@caught_by("solvent", "fee_limit")
def the_baton_is_short(record):
    add_to(record.vault.payouts[-1], 0, -(10**11))


@caught_by("posted_limits")
def a_payout_posts_a_limit_that_nobody_approved(record):
    last = record.vault.payouts[-1]
    last.outs[1] = (0, commitment_of(last)._replace(daily_fee_limit=10**12).script().hex())


@caught_by("credits_exact", "balances")
def a_deposit_is_credited_twice(record):
    credit = next(credit for credit in record.ledger.credits if credit.amount)
    credit.block.credits.append(credit)


@caught_by("forward_fees", "deposit_address")
def a_forward_overcharges(record):
    for call in record.replies(".*/deposit-address"):
        call.reply["max_fee"] = 1


@caught_by("forwarded")
def a_forward_is_missing(record):
    del max(record.vault.forwards, key=lambda tx: len(tx.ins)).ins[1:]


@caught_by("one_per_nonce", "fees_exact")
def a_request_is_recorded_twice(record):
    record.blocks[-1].requests.append(copy.copy(record.ledger.queue[0]))


def recorded(record, wanted):
    return next(request for request in record.ledger.requests.values() if wanted(request))


@caught_by("one_per_reference")
def a_duplicate_is_recorded_as_a_request_of_its_own(record):
    recorded(record, lambda request: request.kind == "duplicate").kind = "cancel"


@caught_by("one_per_reference")
def a_request_is_called_a_duplicate_although_its_reference_is_unused(record):
    recorded(record, lambda request: request.kind == "duplicate").reference = "unused"


@caught_by("one_per_reference")
def a_named_request_is_recorded_one_block_late(record):
    request = recorded(record, lambda request: request.nonce is None)
    request.last_height = request.height - 1


def refuse_a_recorded_named_request(record, **error):
    call = next(call for call in record.by_path["/requests"] if "nonce" not in call.body and call.reply["id"] in record.ledger.requests)
    call.body["last_height"] = record.ledger.requests[call.reply["id"]].height
    call.status, call.reply = 409, error


@caught_by("refusals_true")
def a_recorded_request_gets_reference_used(record):
    refuse_a_recorded_named_request(record, code="reference_used", final=True)


@caught_by("refusals_true")
def a_request_that_was_recorded_in_time_is_called_expired(record):
    refuse_a_recorded_named_request(record, code="expired", final=False)


@caught_by("only_signed")
def a_forged_request_is_recorded(record):
    next(request for request in record.ledger.queue if request.id in record.signed).signature = "00"


@caught_by("one_committee")
def a_node_reports_another_weight(record):
    record.replies("/committees")[-1].reply["items"][1]["members"][0]["weight"] += 1


@caught_by("one_chain")
def a_node_seals_another_block(record):
    record.replies("/status")[-1].reply["sealed"]["hash"] = "00"


@caught_by("answers_true", "depth12_order")
def a_saved_withdrawal_changes_its_place(record):
    a_saved_answer(record, lambda call, id: True)[2]["withdrawal"]["seq"] += 1


@caught_by("never_stale")
def a_node_lags_by_a_moment(record):
    deny(record, lambda call, id: 0 < call.t0 - record.saved_at(id) < 0.1)


@caught_by("catches_up", "never_stale", "fresh_10s", "knows_what_is_paid")
def a_restarted_node_forgets(record):
    paid_at = {id: call.t for call, id, status, saved in reversed(record.told) if saved and status["state"] == "paid"}
    undone = {output for _, tx in record.accepted if record.unmined[tx.txid] for output in tx.outs}
    firm = {request.id for request in record.ledger.queue if (request.amount, request.script) not in undone}
    deny(record, lambda call, id: id in firm and paid_at.get(id, call.t) < call.born - 11)


@caught_by("seen_monotonic")
def larkspur_seen_goes_backwards(record):
    deny(record, lambda call, id: call.sent and record.saved_at(id, call.client) < call.t0)


@caught_by("node_monotonic")
def a_node_takes_a_saved_back(record):
    deny(record, lambda call, id: record.saved_at(id, call.node) < call.t0)


@caught_by("balances")
def a_balance_is_one_sat_off(record):
    record.replies(r"/accounts/\w+")[-1].reply["saved"]["balance"] += 1


@caught_by("refusals_true")
def a_recorded_request_gets_nonce_used(record):
    call = next(call for call in record.by_path["/requests"] if call.reply["id"] in record.ledger.requests)
    call.status, call.reply = 409, {"code": "nonce_used"}


@caught_by("events")
def an_event_is_skipped(record):
    del record.lines["event"][100]


@caught_by("events")
def a_payment_that_stands_is_told_twice(record):
    events = record.lines["event"]
    place = next(place for place, event in enumerate(events) if event.event == "paid" and not record.unmined[event.txid])
    events.insert(place, events[place])


@caught_by("events_corrected")
def a_listener_keeps_the_txid_of_an_undone_payout(record):
    next(event for event in reversed(record.lines["event"]) if event.event == "paid").txid = "ab" * 32


@caught_by("wallet_once")
def the_wallet_pays_twice(record):
    asked = record.lines["wallet"][0]
    a_payout(record).outs.append((asked.amount, asked.script))


@caught_by("never_twice")
def a_withdrawal_of_the_wallet_is_paid_twice(record):
    the_wallet_pays_twice(record)


@caught_by("status_fresh")
def a_ready_node_counts_too_few(record):
    call = next(call for call in reversed(record.replies("/status")) if call.reply["sync_state"] == "ready")
    call.reply["withdrawals"]["saved"] = 0


def deny_deposit(record, wanted, born=0):
    calls = (call for call in record.replies("/deposits/.*") if call.reply and not call.reply[0].get("provisional"))
    call = next(call for call in calls if wanted(call.reply[0]))
    record.lines["call"].append(SimpleNamespace(**{**vars(call), "t0": call.t + 4, "born": call.t + born, "status": 404}))


@caught_by("stays_final")
def a_final_deposit_is_denied(record):
    deny_deposit(record, lambda entry: entry["final"])


@caught_by("knows_payments")
def a_restarted_node_denies_a_payment(record):
    deny_deposit(record, lambda entry: entry["state"] in ("received", "saved") and not record.unmined[entry["txid"]], born=3)


@caught_by("payments_stay_known")
def a_running_node_denies_a_payment(record):
    deny_deposit(record, lambda entry: entry["state"] in ("received", "saved") and not record.unmined[entry["txid"]], born=-100)


@caught_by("distinct_nonces")
def a_nonce_is_used_twice(record):
    first, second = [tx for _, tx in record.accepted if tx.txid in {payout.txid for payout in record.vault.payouts[1:3]}][:2]
    first.witnesses[0][0], second.witnesses[0][0] = bytes(64), bytes(63) + b"\1"


def extend(record, version, blocks):
    record.genesis["version"] = version
    for block in record.blocks:
        block.extension = (block.extension or Extension()) if block.height in blocks else None
        block.annex = None


@caught_by("formats_match_version")
def a_block_under_the_third_rules_lacks_the_annex(record):
    extend(record, version=6, blocks=range(len(record.blocks) + 1))


@caught_by("formats_match_version")
def a_block_lacks_the_extension_that_its_parent_has(record):
    extend(record, version=3, blocks=range(10, len(record.blocks)))


@caught_by("formats_match_version")
def a_new_network_starts_without_the_extension(record):
    extend(record, version=4, blocks=range(2, len(record.blocks) + 1))


@caught_by("formats_match_version")
def a_block_has_an_unknown_flag(record):
    record.blocks[-1].flags |= 0x80


def breaches(record, name):
    return sum(not isinstance(text, Doubt) for text in outcome(record, name)[1])


def is_caught(plant):
    """None if the record has nothing to plant it in. It runs in a child process of its own, whose `loaded` record is a copy."""
    name = plant.__name__.replace("_", " ")
    try:
        plant(loaded)
    except (NothingToPlantError, StopIteration) as error:
        print(f"    not planted, for {error!r}: {name}", flush=True)
        return None
    except Exception as error:
        print(f"    NOT PLANTED, for {error!r}: {name}", flush=True)
        return False
    try:
        loaded.derive()
        missed_by = [check for check in PLANTS[plant] if breaches(loaded, check) <= before[check]]
    except Exception as error:
        missed_by = [f"a judge that failed with {error!r}"]
    print(f"    {'NOT SEEN by ' + ', '.join(missed_by) if missed_by else 'caught'}: {name}", flush=True)
    return not missed_by


def real_breaches(check):
    return breaches(loaded, check)


def on_copies(function, items):
    """Each copy of the record can grow to several gigabytes."""
    with multiprocessing.get_context("fork").Pool(min(6, len(os.sched_getaffinity(0))), maxtasksperchild=1) as pool:
        return dict(zip(items, pool.map(function, items, chunksize=1)))


def main():
    global loaded, before
    gc.disable()
    word = "".join(sys.argv[2:3])
    chosen = [plant for plant, checks in PLANTS.items() if re.search(word, " ".join([plant.__module__, plant.__name__, *checks]))]
    if not chosen:
        return f"no fault matches {word}"
    parts = {}
    for folder in folders_of(Path(sys.argv[1])):
        print(folder, flush=True)
        loaded = Record(folder)
        before = on_copies(real_breaches, list({check for plant in chosen for check in PLANTS[plant]}))
        parts[folder.name] = on_copies(is_caught, chosen)
    failures = []
    for plant in chosen:
        if missed_in := [part for part, caught in parts.items() if caught[plant] is False]:
            failures.append(f"MISSED in {' and '.join(missed_in)}: {plant.__name__}")
        elif not any(caught[plant] for caught in parts.values()):
            failures.append(f"NEVER PLANTED: {plant.__name__}")
    print(f"{len(chosen) - len(failures)} of {len(chosen)} faults were caught wherever they were planted", *failures, sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
