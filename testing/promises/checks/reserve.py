"""What the vault holds and owes, and what it spends on fees."""

from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

from basalt_format import commitment_of


def solvent(record):
    ledger, vault = record.ledger, record.vault
    for tx in vault.payouts:
        credited = sum(credit.amount for credit in ledger.credits if credit.basalt_height < tx.height)
        owed = ledger.opening + credited - sum(value for value, _ in vault.payments[: tx.paid]) - tx.fees
        yield tx.holdings >= owed, f"after {tx.txid} the vault holds {tx.holdings} and owes {owed}"
    owed = ledger.balance.total() + sum(request.amount for request in ledger.queue[len(vault.payments) :])
    yield vault.holdings() >= owed, f"at the end the vault holds {vault.holdings()} and owes {owed}"


def vault_figures(record):
    if "holdings" in record.last_vault:
        told, held = (
            record.last_vault["holdings"],
            sum(value for value, script in record.vault.utxos.values() if script in record.vault.named),
        )
        yield told == held, f"a node says that the vault holds {told}, and Basalt has {held}"


def _limits(record: Any) -> Iterator[tuple[SimpleNamespace, int, bool]]:
    """Each payout, the limit in force at its block, and whether that is new. An odd satoshi changes neither bucket, and so is not."""
    before = record.elections.limits.at(0)
    for tx in record.vault.payouts:
        limit = record.elections.limits.at(tx.relies_on)
        yield tx, limit, limit // 2 != before // 2
        before = limit


def posted_limits(record: Any) -> Iterator[tuple[bool, str]]:
    """Only the first payout under an amended limit posts one. It counts as exercised only once a limit is posted or due."""
    for tx, limit, is_new in _limits(record):
        posted, due = commitment_of(tx).daily_fee_limit, limit if is_new else None
        if (posted, due) != (None, None):
            yield posted == due, f"{tx.txid} posts the limit {posted}, and the amendments call for {due}"


def fee_limit(record):
    """Payouts' fees and fee outputs fill a bucket that leaks the limit in 144 blocks. It counts as exercised only above a quarter."""
    level, height = 0, 0
    for tx, limit, is_new in _limits(record):
        if is_new:
            level = 0
        fee = sum(value for value, _ in tx.coins) - sum(value for value, _ in tx.outs)
        fee_outputs = sum(value for vout, (value, _) in enumerate(tx.outs) if (tx.txid, vout) in record.vault.fee_outputs)
        level, height = max(0, level - limit * (tx.height - height) // 144) + fee + fee_outputs, tx.height
        if level > limit // 4:
            yield level <= limit, f"by {tx.txid} the reserve has spent {level - limit} sat more than the limit allows"


def deep_halts(record):
    for halted, second_layer in zip(record.lines["halted"], record.lines["accepting"][1::2]):
        known = {tx.txid for time, tx in record.accepted if time < halted.t}
        new = [tx.txid for time, tx in record.accepted if time < second_layer.t and tx.txid not in known and commitment_of(tx)]
        yield not new, f"payouts {new} were signed before both layers had accepted the loss"
