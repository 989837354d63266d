"""Faults in a rolling upgrade, and in spenders, pools, joining, pruning and relays."""

from types import SimpleNamespace

from basalt_format import commitment_of
from planting import caught_by, needs
from reader.blocks import ENROLMENTS_TAG
from reader.requests import Request
from record import Record


def spent(record: Record) -> list[Request]:
    return needs([each for each in record.ledger.queue if each.spender])


def a_refusal(record: Record, code: str, client: str | None = None) -> SimpleNamespace:
    calls = (call for call in reversed(record.lines["call"]) if call.status >= 400 and client in (None, call.client))
    return next(call for call in calls if (call.reply or {}).get("code") == code)


@caught_by("spenders_keep_to_limits")
def a_spender_takes_one_sat_more_than_its_limit(record: Record) -> None:
    spender = spent(record)[-1].spender
    requests = record.ledger.requests.values()
    appointment = next(each for each in requests if each.appointee == spender)
    appointment.daily_limit = sum(each.amount + each.fee for each in requests if each.spender == spender) - 1


@caught_by("spenders_keep_to_limits")
def a_revoked_key_spends(record: Record) -> None:
    revocation = next(each for each in record.ledger.requests.values() if each.kind == "revoke")
    request = next(each for each in spent(record) if each.spender == revocation.appointee)
    record.blocks[revocation.height].requests.append(request)


@caught_by("spenders_keep_to_limits")
def a_spenders_request_passes_for_the_owners(record: Record) -> None:
    spent(record)[0].spender = None


@caught_by("spenders_refused")
def a_node_takes_a_request_of_a_revoked_key(record: Record) -> None:
    call = a_refusal(record, "spender_revoked")
    call.status, call.reply = 200, {"id": "00" * 32}


@caught_by("spenders_refused")
def a_node_takes_a_request_over_the_limit(record: Record) -> None:
    call = a_refusal(record, "over_limit")
    call.status, call.reply = 200, {"id": "00" * 32}


@caught_by("revocations_get_through")
def a_flood_keeps_a_revocation_out(record: Record) -> None:
    id = needs(record.lines["revoked"])[0].id
    for block in record.blocks:
        block.requests = [each for each in block.requests if each.id != id]


@caught_by("past_never_denied", "never_stale")
def a_node_that_prunes_denies_an_old_request(record: Record) -> None:
    calls = (call for call in record.lines["call"] if (call.client, call.path, call.status) == ("Archivist", "/requests/lookup", 410))
    call = next(calls)
    call.status, call.reply = 200, [None]


@caught_by("past_never_denied")
def a_node_that_joins_denies_an_old_request(record: Record) -> None:
    call = a_refusal(record, "not_ready", "Archivist")
    call.status, call.reply["code"] = 404, "not_found"


@caught_by("readyz_has_old_blocks")
def a_node_passes_readyz_without_its_old_blocks(record: Record) -> None:
    needs(record.lines["first_block"])[0].status = 503


@caught_by("pruned_only_when_old")
def a_node_prunes_what_is_not_two_weeks_old(record: Record) -> None:
    status = next(call.reply for call in record.replies("/status") if "pruned" in call.reply)
    status["pruned"]["height"] = status["tip"]["height"]


@caught_by("pruned_only_when_old")
def a_node_says_pruned_of_a_new_request(record: Record) -> None:
    node = a_refusal(record, "pruned", "Archivist").node
    calls = (call for call in record.replies("/requests/lookup") if (call.client, call.node) == ("Archivist", node))
    max(calls, key=lambda call: call.reply[0]["height"]).status = 410


@caught_by("pruned_only_when_old")
def a_node_prunes_unasked(record: Record) -> None:
    needs(record.faults("prune"))
    record.lines["fault"] = [fault for fault in record.lines["fault"] if fault.do not in ("prune", "unprune")]


@caught_by("relays_speak_for_signers")
def a_relay_passes_readyz_without_its_signer(record: Record) -> None:
    next(line for line in record.lines["relay"] if not line.has_signer).passed = True


@caught_by("enrolments_signed")
def a_block_repeats_the_enrolments_of_an_earlier_election(record: Record) -> None:
    annexes = needs([block.annex for block in record.blocks if block.annex and block.annex.enrolled()])
    annexes[-1].fields = [field for field in annexes[0].fields if field[0] == ENROLMENTS_TAG]


@caught_by("seats_need_signers")
def a_pool_without_a_signer_wins_a_seat(record: Record) -> None:
    line = needs(record.lines["pools"])[0]
    for each in record.told_sets():
        if each["epoch"] == line.epoch:
            each["members"] += [{"key": key, "weight": 1} for key in line.keys]


@caught_by("coinbases_wait")
def a_coinbase_is_credited_after_six_confirmations(record: Record) -> None:
    txid = needs(record.lines["coinbase"])[0].txid
    next(credit for credit in record.ledger.credits if credit.txid == txid).block.basalt_height = record.vault.txs[txid].height


@caught_by("releases_mix")
def payments_stop_while_releases_mix(record: Record) -> None:
    line = needs(record.lines["mixed"])[0]
    record.accepted = [(time, tx) for time, tx in record.accepted if not (line.since < time < line.t and commitment_of(tx))]
