"""When a node may call something final."""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING

from basalt_format import THRESHOLD

if TYPE_CHECKING:
    from record import Record

SAVED_DEPTH = 12


def depth_means_saved(record: Record) -> Iterator[tuple[bool, str]]:
    for call, _, status, saved in record.told:
        if status:
            ok = (status.get("depth", 0) >= SAVED_DEPTH) == saved
            yield ok, "" if ok else f"{call.node} said {status} {record.when(call.t0)}"


def cancellations_known(record: Record) -> Iterator[tuple[bool, str]]:
    """Once any node has called a cancellation saved, a node that answers at all says that the request under its nonce is cancelled."""
    signed = {each.signature: each for each in record.lines["signed"] if not each.forged and each.nonce is not None}
    for call in record.replies("/requests/batch"):
        for body, outcome in zip(call.body, call.reply, strict=True):
            request, error = signed.get(body["signature"]), outcome.get("refused", {})
            winner = request and record.ledger.by_nonce.get((request.account, request.nonce))
            if request and winner and winner.kind == "cancel" and not winner.reference and winner.id != request.id:
                if record.saved_at(winner.id) < call.t0 and error.get("code") not in ("not_ready", "busy"):
                    ok = error.get("code") == "nonce_used" and error["cancelled"]
                    yield (
                        ok,
                        f"{call.node} answered the cancelled {request.id} with {outcome} and Larkspur-Seen {call.sent}, {record.when(call.t0)}",
                    )


def cold_devices_wait(record: Record) -> Iterator[tuple[bool, str]]:
    """After a quorum of the devices has rebooted, none of them is ready and no younger block is final until an operator has spoken."""
    words = [fault.t for fault in record.faults("confirm_disk") + record.faults("override")]
    for reboot in record.faults("reboot"):
        cold = {name for name in reboot.nodes if name.startswith("device")}
        till = min((time for time in words if time > reboot.t), default=math.inf)
        made = sum(record.time_of(block) <= reboot.t for block in record.blocks)
        for call in record.replies("/status") if len(cold) >= THRESHOLD else []:
            if reboot.t < call.t0 and call.t < till:
                ok = call.reply["sealed"]["height"] <= made and not (call.node in cold and call.reply["sync_state"] == "ready")
                yield ok, "" if ok else f"{call.node} went on with no operator's word, {record.when(call.t0)}"
