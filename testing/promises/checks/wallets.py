"""What the wallet and the audit said, and what came of it."""

from __future__ import annotations

import bisect
import math
from types import SimpleNamespace
from typing import TYPE_CHECKING

from encoding import key_of
from stage import STRANGER

from .findings import Findings, describe, lines_for

if TYPE_CHECKING:
    from record import Record


def _orders(record: Record, check: str) -> Findings:
    for command in lines_for(record, "command", check):
        paid = record.vault.paid_to.get(command.script, [])
        ended_well = command.code == 0 if command.succeeds else command.code == 1 and not command.said["retryable"]
        yield ended_well and paid == command.paid, f"{describe(record, command)}; Basalt paid {paid}"


def amends_from_elsewhere(record: Record) -> Findings:
    return _orders(record, "amends_from_elsewhere")


def cancelled_reference(record: Record) -> Findings:
    return _orders(record, "cancelled_reference")


def used_reference(record: Record) -> Findings:
    return _orders(record, "used_reference")


def _rows_paid_once(record: Record, client: str) -> Findings:
    for row in record.lines["wallet"]:
        if getattr(row, "client", None) == client:
            paid = record.vault.paid_to.get(row.script, [])
            yield paid == [row.amount], f"a row of {row.amount} sat to {row.script}, written {record.when(row.t)}, was paid as {paid}"


def lists_paid_once(record: Record) -> Findings:
    return _rows_paid_once(record, "ListPayer")


def cold_lists_paid_once(record: Record) -> Findings:
    return _rows_paid_once(record, "ColdPayer")


def wait_sees_the_payment(record: Record) -> Findings:
    for command in lines_for(record, "command", "wait_sees_the_payment"):
        paid = [(each.txid, "saved") for each in record.lines["deposit"] if each.account == command.account]
        yield command.code == 0 and [(each["txid"], each["state"]) for each in command.said["deposits"]] == paid, describe(record, command)


def _left_behind(record: Record, command: SimpleNamespace) -> list[str]:
    """The account's mined payments that Basalt had seen neither a reclaim nor a forward of when the command ended. None is dust."""
    spends = (tx for time, tx in record.accepted if time <= command.t and (tx.outs[0][1] == STRANGER or tx.outs[0][1] in record.epoch_of))
    spent = {outpoint for tx in spends for outpoint in tx.ins}
    paid = (each.txid for each in record.lines["deposit"] if each.account == command.account and each.t < command.t0)
    return [txid for txid in paid if txid in record.vault.txs and (txid, 0) not in spent]


def reclaim_says_what_is_left(record: Record) -> Findings:
    for command in lines_for(record, "command", "reclaim"):
        left = _left_behind(record, command)
        yield command.code != 0 or not left, f"{describe(record, command)}, but it left {left}"


def reclaims_without_devices(record: Record) -> Findings:
    for command in lines_for(record, "command", "reclaim"):
        if command.without_devices:
            yield command.code == 0 and not _left_behind(record, command), describe(record, command)


def receipts_true(record: Record) -> Findings:
    """A receipt passes with its payout's block unless a reorg has undone that, and never with an earlier block."""
    accepted = {tx.txid: tx for _, tx in record.accepted}
    for command in lines_for(record, "command", "receipts_true"):
        (txid, vout), request = command.output.split(":"), record.ledger.requests[command.id]
        ok = record.unmined[txid] or (command.code == 0) != command.is_too_early
        if ok and command.code == 0:
            told = [command.said.get(field) or "" for field in ("id", "reference", "amount", "script", "output")]
            ok = told == [request.id, request.reference, request.amount, request.script, command.output]
            ok = ok and key_of(command.said["account"]) == request.account
            ok = ok and txid in accepted and accepted[txid].outs[int(vout) :][:1] == [(request.amount, request.script)]
        yield ok, describe(record, command)


def statements_true(record: Record) -> Findings:
    """It opens and closes with the chain's balances, and its entries lead through the balance of every height between."""
    for command in lines_for(record, "command", "statements_true"):
        if command.code != 0:
            continue
        said, states = command.said, record.ledger.states[command.account]
        first, last = (bisect.bisect(states, (height, math.inf)) for height in (said["first_height"] - 1, said["last_height"]))
        balance, reached = said["opening_balance"], {}
        for entry in said["entries"]:
            reached[entry["height"]] = balance = balance + entry["amount"] - entry["fee"] - entry["repaid"]
        due = {height: sats for height, _, sats in states[first:last]}
        changes = {now[0] for before, now in zip(states[first - 1 :], states[first:last], strict=False) if now[2] != before[2]}
        ends = said["opening_balance"] == states[first - 1][2] and balance == said["closing_balance"] == states[last - 1][2]
        yield ends and reached.items() <= due.items() and changes <= reached.keys(), describe(record, command)


def audit_finds_thefts(record: Record) -> Findings:
    for command in lines_for(record, "command", "audit_finds_thefts"):
        yield command.code == 3 and command.theft in str(command.said), f"after {command.after}, {describe(record, command)}"
