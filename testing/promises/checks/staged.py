"""What only one act stages. Each has a check of its own, so that a run without that act shows its promise as not exercised."""

from __future__ import annotations

from typing import TYPE_CHECKING

from .findings import Findings

if TYPE_CHECKING:
    from record import Record


def _credited(record: Record, check: str) -> Findings:
    credits = {(credit.txid, credit.account) for credit in record.ledger.credits if credit.amount}
    for payment in record.lines["deposit"]:
        if getattr(payment, "check", None) == check:
            forward = record.vault.spender.get((payment.txid, payment.vout))
            is_credited = forward and (forward.txid, payment.account) in credits
            yield is_credited, f"{payment.txid}:{payment.vout}, paid {record.when(payment.t)}, was never credited"


def addresses_outlast_wipes(record: Record) -> Findings:
    return _credited(record, "addresses_outlast_wipes")


def payments_outlast_wipes(record: Record) -> Findings:
    return _credited(record, "payments_outlast_wipes")


def outlasts_an_outage(record: Record) -> Findings:
    return _credited(record, "outlasts_an_outage")


def theft_refused(record: Record) -> Findings:
    for attempt in record.lines["attempt"]:
        yield attempt.allowed == attempt.lawful, f"Basalt judged {attempt}"
