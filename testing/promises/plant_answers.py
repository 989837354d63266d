"""Faults in what the wallet, the lists, the streams and the probes were told."""

from types import SimpleNamespace
from typing import Any

from checks.findings import lines_for
from planting import caught_by, needs
from record import NEVER, Record


def a_command(record: Record, check: str, code: int = 0) -> SimpleNamespace:
    return [command for command in needs(lines_for(record, "command", check)) if command.code == code][-1]


def a_listing(record: Record, of: str, items: int = 3) -> SimpleNamespace:
    listings = (each for each in record.lines["listing"] if not record.unmined[getattr(each, "txid", None)])
    return next(each for each in listings if each.of == of and len(each.items) >= items)


def a_sample(record: Record, path: str) -> Any:
    return next(sample.reply for sample in record.lines["sample"] if (sample.path, sample.status) == (path, 200))


def pay(record: Record, sats: int, script: str) -> None:
    record.vault.payouts[-1].outs.append((sats, script))


@caught_by("amends_from_elsewhere")
def another_machine_cannot_reprice(record: Record) -> None:
    next(command for command in record.lines["command"] if command.args[1] == "reprice").code = 1


@caught_by("amends_from_elsewhere")
def a_withdrawal_that_another_machine_cancelled_is_paid(record: Record) -> None:
    pay(record, 60_000, a_command(record, "amends_from_elsewhere").script)


@caught_by("cancelled_reference")
def a_cancelled_reference_is_paid(record: Record) -> None:
    pay(record, 60_000, a_command(record, "cancelled_reference", code=1).script)


@caught_by("used_reference")
def the_wallet_passes_another_payment_off_as_the_one_with_that_reference(record: Record) -> None:
    a_command(record, "used_reference", code=1).code = 0


def a_row(record: Record, client: str) -> SimpleNamespace:
    return next(row for row in record.lines["wallet"] if getattr(row, "client", None) == client)


@caught_by("lists_paid_once")
def a_row_of_a_list_is_paid_twice(record: Record) -> None:
    row = a_row(record, "ListPayer")
    pay(record, row.amount, row.script)


@caught_by("cold_lists_paid_once")
def a_cold_key_signs_another_amount_than_the_list_has(record: Record) -> None:
    a_row(record, "ColdPayer").amount += 1


@caught_by("wait_sees_the_payment")
def the_wait_for_a_deposit_ends_with_another_payment(record: Record) -> None:
    a_command(record, "wait_sees_the_payment").said["deposits"][0]["txid"] = "00" * 32


@caught_by("reclaim_says_what_is_left")
def a_reclaim_that_came_too_early_reports_success(record: Record) -> None:
    a_command(record, "reclaim", code=1).code = 0


@caught_by("reclaims_without_devices", "reclaim_says_what_is_left")
def a_reclaim_without_devices_misses_a_payment(record: Record) -> None:
    command = a_command(record, "reclaim")
    own = {(each.txid, 0) for each in record.lines["deposit"] if each.account == command.account}
    del next(tx for time, tx in record.accepted if time > command.t0 and tx.ins[0] in own).ins[0]


def a_receipt(record: Record, code: int) -> SimpleNamespace:
    commands = lines_for(record, "command", "receipts_true")
    return next(command for command in commands if command.code == code and not record.unmined[command.output[:64]])


@caught_by("receipts_true")
def a_receipt_names_the_next_output(record: Record) -> None:
    command = a_receipt(record, code=0)
    command.output = command.said["output"] = f"{command.output[:64]}:{int(command.output[65:]) + 1}"


@caught_by("receipts_true")
def a_receipt_passes_with_a_block_from_before_its_payout(record: Record) -> None:
    a_receipt(record, code=1).code = 0


@caught_by("statements_true")
def a_statement_lacks_an_entry(record: Record) -> None:
    statements = [command.said for command in lines_for(record, "command", "statements_true") if command.code == 0]
    entries = max((statement["entries"] for statement in statements), key=len)
    entries.remove(next(entry for entry in entries if entry["amount"]))


@caught_by("histories_complete")
def a_history_loses_an_entry_between_two_pages(record: Record) -> None:
    del a_listing(record, "history").items[1]


@caught_by("histories_complete")
def a_history_lacks_what_was_last_sealed(record: Record) -> None:
    listing = a_listing(record, "history")
    height = listing.items.pop(0)["height"]
    listing.t0 = min(call.t for call, _, status, saved in record.told if saved and status["height"] >= height) + 0.001


@caught_by("searches_complete")
def a_search_by_recipient_finds_nothing(record: Record) -> None:
    a_listing(record, "recipient", items=1).items.clear()


@caught_by("searches_complete")
def a_search_by_transaction_misses_a_withdrawal(record: Record) -> None:
    del a_listing(record, "payout").items[1]


@caught_by("search")
def a_search_by_reference_finds_nothing(record: Record) -> None:
    record.replies("/search.*")[0].reply["items"].clear()


@caught_by("pages_join")
def a_set_is_lost_between_two_pages(record: Record) -> None:
    del a_listing(record, "committees").items[1]


@caught_by("deposit_streams_complete")
def a_stream_leaves_saved_deposits_out(record: Record) -> None:
    streams = (stream for stream in record.lines["deposit_stream"] if stream.ready_till - stream.ready_since > 8)
    max(streams, key=lambda stream: len(stream.states)).states.clear()


@caught_by("payments_answered_in_time")
def a_question_about_a_payment_takes_half_a_minute(record: Record) -> None:
    next(
        call
        for call in record.lines["call"]
        if (call.client or "").startswith("PaymentWatcher") and call.t0 > record.lines["act"][0].t + 30 and call.node == "follower-0"
    ).t0 -= 26


@caught_by("theft_is_named")
def a_stolen_deposit_is_called_reclaimed(record: Record) -> None:
    record.replies(f"/deposits/{needs(record.lines['stolen'])[0].txid}")[-1].reply[0]["state"] = "reclaimed"


@caught_by("addresses_stay_good")
def an_address_is_called_good_for_twice_as_long(record: Record) -> None:
    needs(record.vault.stopped_forwarding_at(record.scripts[0]) < NEVER)
    for call in record.replies(".*/deposit-address"):
        call.reply["good_for_seconds"] *= 2


@caught_by("cancellations_known")
def a_node_does_not_say_that_a_request_was_cancelled(record: Record) -> None:
    for call in record.replies("/requests/batch"):
        for outcome in call.reply:
            outcome.get("refused", {})["cancelled"] = False


@caught_by("final_means_used")
def a_node_that_is_not_ready_calls_that_final(record: Record) -> None:
    next(call for call in record.lines["call"] if call.status == 503).reply["final"] = True


@caught_by("always_answers")
def a_node_that_is_behind_keeps_its_genesis_back(record: Record) -> None:
    lines_for(record, "probe", "always_answers")[0].status = 503


@caught_by("unknown_parameters")
def an_unknown_parameter_is_ignored(record: Record) -> None:
    lines_for(record, "probe", "unknown_parameters")[0].status = 200


@caught_by("foreign_host")
def the_operators_port_answers_to_any_name(record: Record) -> None:
    lines_for(record, "probe", "foreign_host")[0].status = 200


@caught_by("foreign_origin")
def any_web_page_may_call_a_node(record: Record) -> None:
    lines_for(record, "probe", "foreign_origin")[0].allows = "*"


@caught_by("waits_explained")
def an_unpaid_withdrawal_has_neither_a_time_nor_a_delay(record: Record) -> None:
    replies = (sample.reply for sample in record.lines["sample"] if (sample.path, sample.status) == ("/requests/lookup", 200))
    status = next(status for reply in replies for status in reply if status and status["withdrawal"] and status["state"] != "paid")
    status["withdrawal"].update(expected_seconds=None, delay=None)


@caught_by("members_unnamed")
def the_public_status_shows_a_role(record: Record) -> None:
    sample = next(sample for sample in record.lines["sample"] if sample.path == "/status" and sample.node.startswith("producer"))
    sample.reply["role"] = {"kind": "member"}


@caught_by("answers_match_openapi")
def an_answer_has_a_field_that_the_document_lacks(record: Record) -> None:
    a_sample(record, "/vault")["addresses"][0]["colour"] = "red"


@caught_by("answers_match_openapi")
def an_error_has_a_code_that_the_document_lacks(record: Record) -> None:
    next(sample for sample in record.lines["sample"] if sample.status != 200).reply["code"] = "unheard_of"
