"""Faults in what single acts stage, and in single fields of answers."""

from types import SimpleNamespace
from typing import Any

from basalt_format import SEATS, policy_leaf
from plant_operations import add_payout
from planting import caught_by, needs
from record import Record

THIEF = "0014" + "ee" * 20


def an_attempt(record: Record, devices: int, members: int) -> SimpleNamespace:
    return next(each for each in record.lines["attempt"] if (each.devices, each.members) == (devices, members))


@caught_by("theft_refused")
def basalt_would_take_a_spend_by_the_devices_alone(record: Record) -> None:
    an_attempt(record, SEATS, 0).allowed = True


@caught_by("theft_refused")
def basalt_would_take_a_spend_by_one_member(record: Record) -> None:
    an_attempt(record, 0, 1).allowed = True


def steal_the_baton(record: Record) -> None:
    last = record.vault.payouts[-1]
    signers = record.elections.sets[record.epoch_of[last.outs[0][1]]]
    witness = [b""] * len(signers.members) + [b"s" * 64] * SEATS + [policy_leaf(signers, False), b"control"]
    record.basalt[-1].append(SimpleNamespace(txid="ab" * 32, ins=[(last.txid, 0)], outs=[(last.outs[0][0], THIEF)], witnesses=[witness]))


@caught_by("hostile_devices", "both_layers")
def compromised_devices_take_the_baton(record: Record) -> None:
    needs(any(len(fault.nodes) >= SEATS for fault in record.faults("compromise")))
    steal_the_baton(record)


@caught_by("hostile_minority")
def a_hostile_minority_takes_the_baton(record: Record) -> None:
    needs(any(act.name == "hostile_minority" for act in record.lines["act"]))
    steal_the_baton(record)


def a_payment(record: Record, check: str) -> SimpleNamespace:
    payments = (each for each in record.lines["deposit"] if getattr(each, "check", None) == check)
    return next(each for each in payments if (each.txid, each.vout) in record.vault.spender)


def credit_nothing(record: Record, check: str) -> None:
    payment = a_payment(record, check)
    for credit in record.ledger.credits:
        if credit.txid == record.vault.spender[payment.txid, payment.vout].txid:
            credit.amount = 0


@caught_by("addresses_outlast_wipes")
def an_address_is_forgotten_when_every_node_is_wiped(record: Record) -> None:
    credit_nothing(record, "addresses_outlast_wipes")


@caught_by("payments_outlast_wipes")
def a_payment_is_forgotten_when_every_node_is_wiped(record: Record) -> None:
    credit_nothing(record, "payments_outlast_wipes")


@caught_by("outlasts_an_outage")
def a_payment_during_an_outage_is_never_credited(record: Record) -> None:
    credit_nothing(record, "outlasts_an_outage")


def take_a_cancelled_request(record: Record, index: int, with_header: bool) -> None:
    calls = (call for call in record.lines["call"] if call.client == "Resender" and bool(call.sent) == with_header)
    next(call for call in calls if call.status == 200 and call.reply[index].get("refused", {}).get("cancelled")).reply[index] = {}


@caught_by("missed_cancellations_known", "cancellations_known")
def a_node_takes_a_request_whose_cancellation_is_saved(record: Record) -> None:
    take_a_cancelled_request(record, 1, with_header=False)


@caught_by("named_cancellations_known")
def a_node_takes_a_named_request_whose_cancellation_is_saved(record: Record) -> None:
    take_a_cancelled_request(record, 2, with_header=True)


@caught_by("deep_halts")
def a_payout_is_signed_during_a_halt(record: Record) -> None:
    add_payout(record, needs(record.lines["halted"])[0].t + 1)


@caught_by("device_replaced")
def the_approved_device_never_takes_its_seat(record: Record) -> None:
    needs(record.faults("replace_device"))
    for request in record.ledger.requests.values():
        request.change = None


@caught_by("reclaims")
def a_reclaim_pays_a_thief(record: Record) -> None:
    account = needs(record.lines["reclaim"])[0].account
    spends = (record.vault.spender.get((each.txid, 0)) for each in record.lines["deposit"] if each.account == account)
    reclaim = next(tx for tx in spends if tx and not tx.from_vault)
    reclaim.outs[0] = (reclaim.outs[0][0], THIEF)


@caught_by("vault_refused")
def a_withdrawal_to_the_vault_is_recorded(record: Record) -> None:
    next(record.signed[each.id] for each in record.ledger.queue if each.id in record.signed).script = record.scripts[0]


@caught_by("paid_monotonic")
def a_client_with_the_header_is_told_pending_after_paid(record: Record) -> None:
    undone = {output for _, tx in record.accepted if record.unmined[tx.txid] for output in tx.outs}
    paid = ((call, id, status) for call, id, status, saved in record.told if saved and call.sent and status["state"] == "paid")
    call, id, status = next(each for each in paid if (each[2]["withdrawal"]["amount"], each[2]["withdrawal"]["script"]) not in undone)
    later = {"t0": call.t + 1, "t": call.t + 1, "body": {"ids": [id]}, "reply": [status | {"state": "pending"}]}
    record.lines["call"].append(SimpleNamespace(**vars(call) | later))


def an_entry(record: Record, state: str) -> dict[str, Any]:
    entries = (entry for call in reversed(record.replies("/deposits/.*")) for entry in call.reply)
    return next(entry for entry in entries if entry["state"] == state and entry.get("provisional") is False and "epoch" in entry)


@caught_by("deposit_answers")
def a_saved_deposit_is_said_to_be_a_thousand_coins_more(record: Record) -> None:
    an_entry(record, "saved")["amount"] += 10**11


@caught_by("sighted_payments_true")
def a_sighted_payment_is_one_sat_off(record: Record) -> None:
    an_entry(record, "saved")["paid"] += 1


@caught_by("final_means_settled")
def a_deposit_is_called_final_while_it_confirms(record: Record) -> None:
    entries = (entry for call in record.replies("/deposits/.*") for entry in call.reply)
    next(entry for entry in entries if entry["state"] == "confirming")["final"] = True


@caught_by("advances_true")
def an_account_is_shown_an_advance_that_it_never_had(record: Record) -> None:
    record.replies(r"/accounts/\w+")[0].reply["advance"] = 1


@caught_by("errors_match_the_table")
def a_node_that_is_not_ready_says_not_to_retry(record: Record) -> None:
    next(sample for sample in record.lines["sample"] if sample.status == 503).reply["retryable"] = False


@caught_by("ids_true")
def a_node_gives_a_request_another_id(record: Record) -> None:
    record.replies("/requests")[0].reply["id"] = "00" * 32


@caught_by("seen_is_honoured")
def a_node_answers_from_one_block_below_the_header(record: Record) -> None:
    call = next(call for call in record.replies("/requests/lookup") if call.sent)
    call.sent = [call.seen[0] + 1, call.seen[1]]


@caught_by("events_wait_for_depth")
def a_payment_is_called_confirmed_as_soon_as_it_is_mined(record: Record) -> None:
    event = next(event for event in record.lines["event"] if event.event == "confirmed" and not record.unmined[event.txid])
    height = record.vault.txs[event.txid].height
    event.t = next(entry.ms / 1000 for entry in record.basalt_log if entry.event == "connected" and entry.height == height)
