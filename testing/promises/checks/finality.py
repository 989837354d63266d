"""When a node may call something final."""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING

from basalt_format import THRESHOLD

if TYPE_CHECKING:
    from record import Record

SAVED_DEPTH = 12

LEASE_SECONDS = 8


def depth_means_saved(record: Record) -> Iterator[tuple[bool, str]]:
    for call, _, status, saved in record.told:
        if status:
            ok = (status.get("depth", 0) >= SAVED_DEPTH) == saved
            yield ok, "" if ok else f"{call.node} said {status} {record.when(call.t0)}"


def _cancelled_are_refused(record: Record, named: bool, client: str | None = None) -> Iterator[tuple[bool, str]]:
    """Once any node has called a cancellation saved, a node that answers at all says that its rival is cancelled."""
    signed = {each.signature: each for each in record.lines["signed"] if not each.forged and (each.nonce is None) == named}
    for call in record.lines["call"]:
        if call.path != "/requests/batch" or not call.status or client not in (None, call.client) or (named and not call.sent):
            continue
        outcomes = call.reply if call.status == 200 else [{"refused": call.reply}] * len(call.body)
        for body, outcome in zip(call.body, outcomes, strict=True):
            if not (request := signed.get(body["signature"])):
                continue
            if named:
                winner = record.ledger.by_reference.get((request.account, request.reference))
            else:
                winner = record.ledger.by_nonce.get((request.account, request.nonce))
            if not winner or winner.kind != "cancel" or bool(winner.reference) != named or winner.id == request.id:
                continue
            is_due = call.sent[0] >= winner.height if named else record.saved_at(winner.id) < call.t0
            if is_due:
                error = outcome.get("refused", {})
                says_so = error.get("code") == ("reference_used" if named else "nonce_used") and error["cancelled"]
                yield (
                    says_so or error.get("code") in ("not_ready", "busy"),
                    f"{call.node} answered the cancelled {request.id} with {outcome} and Larkspur-Seen {call.sent}, {record.when(call.t0)}",
                )


def cancellations_known(record: Record) -> Iterator[tuple[bool, str]]:
    return _cancelled_are_refused(record, named=False)


def missed_cancellations_known(record: Record) -> Iterator[tuple[bool, str]]:
    """Only the act `missed_cancellation` is sure to ask nodes that lack the seal."""
    return _cancelled_are_refused(record, named=False, client="Resender")


def named_cancellations_known(record: Record) -> Iterator[tuple[bool, str]]:
    """This is promised only to a client whose Larkspur-Seen covers the cancellation."""
    return _cancelled_are_refused(record, named=True)


def _general_reboots(record: Record) -> Iterator[tuple[set[str], float, float, float]]:
    """Each quorum of devices that rebooted, with the time of that, of the next word that frees them, and until which they must be cold.

    That word is an operator's, unless the act has left them to the members. Even then they wait for their old roll calls to end."""
    operators = [fault.t for fault in record.faults("confirm_disk") + record.faults("override")]
    members = [fault.t for fault in record.faults("members_vouch")]
    for reboot in record.faults("reboot"):
        if len(cold := {name for name in reboot.nodes if name.startswith("device")}) >= THRESHOLD:
            word, vouch = (min((time for time in times if time > reboot.t), default=math.inf) for times in (operators, members))
            yield cold, reboot.t, min(word, vouch), min(word, max(vouch, reboot.t + LEASE_SECONDS))


def cold_devices_wait(record: Record) -> Iterator[tuple[bool, str]]:
    """After a quorum of the devices has rebooted, no younger block is final before that word, and none of them is ready while it must be cold."""
    for cold, since, word, till in _general_reboots(record):
        made = sum(record.time_of(block) <= since for block in record.blocks)
        for call in record.replies("/status"):
            if since < call.t0 and call.t < till:
                has_sealed = call.t < word and call.reply["sealed"]["height"] > made
                ok = not has_sealed and not (call.node in cold and call.reply["sync_state"] == "ready")
                yield ok, "" if ok else f"{call.node} went on with no operator's word, {record.when(call.t0)}"


def cold_devices_answer_nobody(record: Record) -> Iterator[tuple[bool, str]]:
    """In that time none of them answers a question about a request, an account or a deposit."""
    questions = [
        call for call in record.lines["call"] if call.status and call.path.startswith(("/requests/lookup", "/accounts/", "/deposits/"))
    ]
    for cold, since, _, till in _general_reboots(record):
        for call in questions:
            if call.node in cold and since < call.t0 and call.t < till:
                yield call.status == 503, f"the cold {call.node} answered {call.path} with {call.status}, {record.when(call.t0)}"
