"""Nodes that lack old blocks: those that join by snapshot, those that prune, and relays."""

from __future__ import annotations

import bisect
import itertools
from types import SimpleNamespace
from typing import TYPE_CHECKING

from cluster import is_saved

from .findings import Findings
from .recycles import SEAL_DEPTH, _height_at

if TYPE_CHECKING:
    from collections.abc import Callable

    from record import Record

KEPT_BLOCKS = 2016
LOSSES = ("wipe", "corrupt", "old_disk", "separate")


def past_never_denied(record: Record) -> Findings:
    """The archivist asks only about what is saved. It is told so, or that the node cannot say."""
    for call in record.lines["call"]:
        if call.client == "Archivist" and call.status and call.path != "/status":
            if call.status == 200:
                ok = call.path == "/requests" or is_saved(call.reply[0] if call.path == "/requests/lookup" else call.reply)
            else:
                ok = call.reply["code"] in ("pruned", "not_ready", "busy") and not call.reply["final"]
            yield ok, f"{call.node} answered {call.path} with {call.reply}, {record.when(call.t0)}"


def readyz_has_old_blocks(record: Record) -> Findings:
    for line in record.lines["first_block"]:
        yield line.passed and line.status == 200, f"{line}, {record.when(line.t)}"


def _last(record: Record, call: SimpleNamespace, *kinds: str) -> SimpleNamespace | None:
    """The last fault of these kinds at that node or its signer before its answer."""
    faults = (fault for fault in reversed(record.lines["fault"]) if fault.do in kinds and fault.t < call.t)
    return next((fault for fault in faults if {call.node, call.node + "-signer"} & set(fault.nodes)), None)


def _may_lack(record: Record) -> Callable[[SimpleNamespace], int]:
    """For a call, the highest block that its node may have given up: one that is two weeks deep, or was sealed when it had joined."""
    mined = [entry for entry in record.basalt_log if entry.event == "connected"]
    tips = [0, *itertools.accumulate((entry.height for entry in mined), max)]
    ready = [call for call in record.replies("/status") if call.reply["sync_state"] == "ready"]

    def bound(call: SimpleNamespace) -> int:
        order, undone = _last(record, call, "prune"), _last(record, call, "unprune")
        if not order or (undone and order.t < undone.t < call.t0):
            return 0
        tip = tips[bisect.bisect(mined, 1000 * call.t, key=lambda entry: entry.ms)]
        deep = bisect.bisect(record.blocks, tip - KEPT_BLOCKS, key=lambda block: block.basalt_height)
        if (loss := _last(record, call, *LOSSES)) and loss.t > order.t:
            joined = min((each.t for each in ready if each.node == call.node and loss.t < each.t0 and each.t < call.t), default=call.t)
            return max(deep, int(_height_at(record, joined)) - SEAL_DEPTH)
        return deep

    return bound


def pruned_only_when_old(record: Record) -> Findings:
    """Only a node that was told to prune gives up blocks or says `pruned`, and never of saved requests that it must have kept.

    A node that has ever joined or pruned may also say so of payments to signer sets from before version 3.
    """
    may_lack = _may_lack(record)
    for call in record.lines["call"]:
        if call.path == "/status" and call.status == 200 and (pruned := call.reply.get("pruned")):
            yield pruned["height"] <= may_lack(call), f"{call.node} has given up {pruned}, {record.when(call.t0)}"
        elif call.status == 410 or (call.path, call.status) == ("/requests/batch", 200) and "'pruned'" in str(call.reply):
            ids, bound = call.body["ids"] if call.path == "/requests/lookup" else [], may_lack(call)
            is_kept = [record.saved_at(id) < call.t0 and record.ledger.requests[id].height > bound for id in ids]
            is_older_set = "deposit" in call.path and record.genesis["version"] < 6 and _last(record, call, "prune", *LOSSES)
            ok = is_older_set or (bound and not (ids and all(is_kept)))
            yield ok, "" if ok else f"{call.node} may lack blocks up to {bound}, and said `pruned` to {call.path}, {record.when(call.t0)}"


def relays_speak_for_signers(record: Record) -> Findings:
    for line in record.lines["relay"]:
        is_true = line.passed if line.has_signer else not line.passed and line.state == "cut_off"
        yield is_true and not line.has_store and not line.public, f"{line}, {record.when(line.t)}"
