"""What single fields of an answer or an event claim."""

from __future__ import annotations

import math
from collections import Counter
from typing import TYPE_CHECKING

from .answers import REORG_SECONDS
from .findings import Findings
from .recycles import CREDIT_DEPTH

if TYPE_CHECKING:
    from record import Record

# The table of docs/api.md: by status and whether they are retryable, the codes of errors.
ERRORS = {
    (400, False): "malformed",
    (401, False): "unauthorized",
    (404, False): "not_found no_index no_such_route",
    (405, False): "no_such_route",
    (409, True): "nonce_contested reference_contested expiring",
    (409, False): "nonce_used reference_used expired",
    (410, False): "pruned",
    (413, False): "too_large",
    (422, True): "insufficient_balance over_limit not_a_spender nonce_too_far block_too_early",
    (422, False): "bad_signature spender_revoked dust non_standard_recipient recipient_is_vault invalid_request invalid_block",
    (429, True): "rate_limited",
    (500, False): "other",
    (503, True): "busy not_ready",
}


def errors_match_the_table(record: Record) -> Findings:
    for sample in record.lines["sample"]:
        if sample.status != 200:
            error = sample.reply
            is_listed = error["code"] in ERRORS.get((sample.status, error["retryable"]), "").split()
            yield is_listed and error["message"] and error["what_to_do"], f"{sample.node} answered {sample.status} with {error}"


def ids_true(record: Record) -> Findings:
    """A node gives a request the id that its client worked out from the documents."""
    ids = {each.signature: each.id for each in record.lines["signed"]}
    for call in record.replies("/requests"):
        ok = call.reply["id"] == ids[call.body["signature"]]
        yield ok, "" if ok else f"{call.node} gave {call.body} the id {call.reply['id']}"


def seen_is_honoured(record: Record) -> Findings:
    """No lookup and no balance comes from a node that is behind the heights that its client sent.

    The header is read after the answer, so a reorg in between can lower its Basalt height by the reorg's depth.
    """
    reorgs = record.faults("reorg")
    for call in record.replies(r"/requests/lookup|/accounts/\w+"):
        if call.sent:
            undone = sum(reorg.depth for reorg in reorgs if call.t0 - REORG_SECONDS < reorg.t < call.t)
            ok = call.seen[0] >= call.sent[0] and call.seen[1] + undone >= call.sent[1]
            yield ok, "" if ok else f"{call.node} answered at {call.seen} although it was sent {call.sent}, {record.when(call.t0)}"


def events_wait_for_depth(record: Record) -> Findings:
    """Before `paid`, a block has held that payout and its payment. Before `confirmed`, Basalt has also been five blocks higher."""
    blocks = [entry for entry in record.basalt_log if entry.event == "connected"]
    reached = {entry.height: entry.ms / 1000 for entry in reversed(blocks)}
    heights = {tx.txid: tx.height for tx in record.vault.payouts}
    for entry in (entry for entry in record.basalt_log if entry.event == "disconnected"):
        heights |= {txid: min(entry.height, heights.get(txid, math.inf)) for txid in entry.txids}
    payments = {tx.txid: set(tx.outs) for _, tx in record.accepted if tx.txid in heights}
    for event in (event for event in record.lines["event"] if event.event != "saved"):
        request, height = record.ledger.requests.get(event.id), heights.get(event.txid, math.inf)
        is_due = reached.get(height if event.event == "paid" else height + CREDIT_DEPTH - 1, math.inf) <= event.t
        ok = is_due and request and (request.amount, request.script) in payments[event.txid]
        yield ok, "" if ok else f"{event.node} called {event.id} {event.event} in {event.txid}, {record.when(event.t)}"


def final_means_settled(record: Record) -> Findings:
    """Release 0.1.0 says nothing of `provisional`."""
    for call in record.replies("/deposits.*"):
        for entry in call.reply:
            is_buried = entry["state"] in ("reclaimed", "lost") and entry["confirmations"] >= CREDIT_DEPTH
            ok = entry["final"] == ((entry["state"] == "saved" or is_buried) and not entry.get("provisional"))
            if record.genesis["version"] >= 6:  # Every set names its payments.
                ok = entry["final"] == (entry["state"] == "saved") == (not entry["provisional"])
            ok = ok and (entry["state"] not in ("not_forwarded", "lost") or "problem" in entry)
            yield ok, "" if ok else f"{call.node} said {entry}, {record.when(call.t0)}"


def sighted_payments_true(record: Record) -> Findings:
    """An entry that is not provisional has the account, the set and the amount of the payment that the client made."""
    payments = {(each.txid, getattr(each, "vout", 0)): each for each in record.lines["deposit"] if each.via == "address"}
    # What release 0.1.0 credited is final without a sighting, so it may lack what only a sighting tells.
    upgraded = max((line.t for line in record.lines["stragglers"]), default=0)
    for call in record.replies("/deposits.*"):
        for entry in call.reply:
            if entry.get("provisional") is False and (payment := payments.get((entry["txid"], entry["vout"]))):
                due = {"account": record.offers[payment.script].account, "epoch": payment.epoch, "paid": payment.amount}
                ok = all(entry.get(field, value if payment.t < upgraded else None) == value for field, value in due.items())
                yield ok, "" if ok else f"{call.node} said {entry} of {due}, {record.when(call.t0)}"


def advances_true(record: Record) -> Findings:
    """An account's advance is one that its credits and its undone credits have at some time come to."""
    advance, ever = Counter[str](), set()
    for block in record.blocks:
        for sign, credits in ((1, block.undone), (-1, block.credits)):
            for credit in credits:
                advance[credit.account] = max(0, advance[credit.account] + sign * credit.amount)
                ever.add((credit.account, advance[credit.account]))
    for call in record.replies(r"/accounts/\w+"):
        if told := call.reply["advance"]:
            yield (record.accounts[call.reply["key"]], told) in ever, f"{call.node} said {call.reply}, {record.when(call.t0)}"
