"""Lists, streams and what an address's answer claims."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from types import SimpleNamespace
from typing import TYPE_CHECKING

from .findings import Findings

if TYPE_CHECKING:
    from record import Record

# How long a stream whose node is ready may take to report a change. That is 17 blocks.
STREAM_SECONDS = 5
PAYMENT_SECONDS = 25


def _listings(record: Record, of: str) -> list[SimpleNamespace]:
    return [listing for listing in record.lines["listing"] if listing.of == of]


def _saved_heights(record: Record) -> Callable[[float], int]:
    """The highest block that any node had called saved before a time. Larkspur-Seen cannot serve, since it may be newer than its answer."""
    said = [(call.t, status["height"]) for call, _, status, saved in record.told if saved]
    said += [(call.t, call.reply["sealed"]["height"]) for call in record.replies("/status") if call.reply["sync_state"] == "ready"]
    said.sort()
    highest = [0, *itertools.accumulate((height for _, height in said), max)]
    return lambda time: highest[bisect.bisect(said, (time,))]


def _histories(record: Record) -> dict[str, list[tuple[int, str, int, int]]]:
    """By account, the height, the name, the amount and the fee of each credit and request. An empty credit changes nothing."""
    histories = defaultdict(list)
    for block in record.blocks:
        for credit in (credit for credit in block.credits if credit.amount):
            histories[credit.account].append((block.height, f"{credit.txid}:{credit.vout}", credit.amount, 0))
        for request in (record.ledger.requests[each.id] for each in block.requests):
            for account in {request.account, request.to} - {None}:
                histories[account].append((block.height, request.id, request.amount, request.fee))
    return histories


def histories_complete(record: Record) -> Findings:
    histories, saved_by = _histories(record), _saved_heights(record)
    for listing in _listings(record, "history"):
        items = [item for item in reversed(listing.items) if item["kind"] != "opening" and (item["amount"] or item["id"])]
        told, due = (
            [(item["height"], item["id"] or item["deposit"], item["amount"], item["fee"]) for item in items],
            histories[listing.account],
        )
        balances = {height: sats for height, _, sats in record.ledger.states[listing.account]}
        ok = told == due[: len(told)] and all(height > saved_by(listing.t0) for height, *_ in due[len(told) :][:1])
        ok = ok and {item["height"]: item["balance"] for item in items}.items() <= balances.items()
        yield (
            ok,
            ""
            if ok
            else f"a history of {listing.account} differs from the chain, {record.when(listing.t)}: {set(told) ^ set(due[: len(told)])}",
        )


def searches_complete(record: Record) -> Findings:
    for listing in _listings(record, "recipient"):
        yield listing.items == [{"id": listing.id}], f"a search for the recipient of {listing.id} found {listing.items}"
    saved_by = _saved_heights(record)
    for listing in _listings(record, "payout"):
        if not record.unmined[listing.txid]:
            tx, told = record.vault.txs[listing.txid], [item["id"] for item in reversed(listing.items)]
            paid = record.ledger.queue[tx.paid_before : tx.paid]
            ok = told == [each.id for each in paid[: len(told)]] and all(each.height > saved_by(listing.t0) for each in paid[len(told) :])
            yield ok, f"a search for {tx.txid} found {len(told)} of its {len(paid)} withdrawals, {record.when(listing.t)}"


def pages_join(record: Record) -> Findings:
    """The pages list each set once and in order, and lack none that a node had shown before."""
    shown: dict[int, float] = {}
    for call in record.replies("/committees.*"):
        for each in call.reply["items"]:
            shown[each["epoch"]] = min(call.t, shown.get(each["epoch"], math.inf))
    due = [{"epoch": epoch, "script": script} for epoch, script in sorted(record.scripts.items())]
    for listing in _listings(record, "committees"):
        ok = listing.items == due[: len(listing.items)] and len(listing.items) >= sum(time < listing.t0 for time in shown.values())
        yield (
            ok,
            "" if ok else f"{listing.pages} pages listed the sets {[each['epoch'] for each in listing.items]}, {record.when(listing.t)}",
        )


def deposit_streams_complete(record: Record) -> Findings:
    """A stream has called saved every deposit that any node had, by some seconds before its last word that it was ready."""
    saved: dict[str, dict[str, float]] = defaultdict(dict)
    for call in record.replies("/deposits.*"):
        for entry in (entry for entry in call.reply if entry["state"] == "saved"):
            times = saved[entry["account"]]
            times[entry["txid"]] = min(call.t, times.get(entry["txid"], math.inf))
    for stream in record.lines["deposit_stream"]:
        for txid, time in saved[stream.account].items():
            if max(time, stream.ready_since) + STREAM_SECONDS < stream.ready_till:
                ok = stream.states.get(txid) == "saved"
                yield ok, "" if ok else f"{stream.node} streamed {txid} as {stream.states.get(txid)}, {record.when(stream.t)}"


def payments_answered_in_time(record: Record) -> Findings:
    """Only a frozen node is excused."""
    freezes = [fault for fault in record.lines["fault"] if fault.do in ("pause", "pause_alone", "resume")]
    for call in record.lines["call"]:
        if call.path.startswith("/deposits") and (call.client or "").startswith("PaymentWatcher"):
            ok = call.t - call.t0 <= PAYMENT_SECONDS or any(call.node in each.nodes and call.t0 - 120 < each.t < call.t for each in freezes)
            yield ok, "" if ok else f"{call.node} took {call.t - call.t0:.0f} s over {call.path}, {record.when(call.t0)}"


def theft_is_named(record: Record) -> Findings:
    for theft in record.lines["stolen"]:
        for call in record.lines["call"]:
            if call.path == f"/deposits/{theft.txid}" and call.t0 > theft.t and call.status in (200, 404):
                entry = call.reply[0] if call.status == 200 else {}
                told = entry.get("state"), entry.get("problem", {}).get("cause"), entry.get("spent_by")
                yield told == ("lost", "stolen", theft.theft), f"{call.node} called a stolen deposit {told}, {record.when(call.t0)}"


def _first_reached(record: Record) -> dict[float, float]:
    return {entry.height: entry.ms / 1000 for entry in reversed(record.basalt_log) if entry.event == "connected"}


def addresses_stay_good(record: Record) -> Findings:
    reached = _first_reached(record)
    stopped = {epoch: reached.get(record.vault.stopped_forwarding_at(script), math.inf) for epoch, script in record.scripts.items()}
    for call in record.replies(".*/deposit-address.*"):
        if (seconds := call.reply["good_for_seconds"]) and (end := stopped[call.reply["epoch"]]) < math.inf:
            ok = call.t0 + seconds <= end
            yield (
                ok,
                "" if ok else f"{call.node} called an address good for {seconds} s, and not {end - call.t0:.0f}, {record.when(call.t0)}",
            )
