"""What the vault holds and owes, and what it spends on fees."""

from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

from basalt_format import commitment_of

from .recycles import CREDIT_DEPTH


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


def _miners_fee(tx: SimpleNamespace) -> int:
    return int(sum(value for value, _ in tx.coins) - sum(value for value, _ in tx.outs))


def _earned(record: Any, tx: SimpleNamespace) -> int:
    """The users' fees that have passed to the vault with that payout, by the blocks and not by its own word."""
    blocks = record.blocks[: tx.relies_on]
    whole = next((block for block in reversed(blocks) if block.withdrawals <= tx.paid), SimpleNamespace(fees_due=0, withdrawals=0))
    return int(whole.fees_due + sum(request.fee for request in record.ledger.queue[whole.withdrawals : tx.paid]))


def _returned(vault: Any, since: int, till: int) -> int:
    """What the sweeps that were buried from one height until before another did not need of their fee outputs."""
    return sum(
        sum(value for outpoint, (value, _) in zip(tx.ins, tx.coins) if outpoint in vault.fee_outputs) - _miners_fee(tx)
        for tx in vault.sweeps
        if since <= tx.height + CREDIT_DEPTH - 1 < till
    )


def fee_limit(record):
    """One bucket takes what payouts cost beyond their users' fees, and one the fee outputs that have not come back.

    Each holds half of the limit, and leaks that in 144 blocks. It counts as exercised only while one is over half full.
    """
    vault, for_payouts, for_sweeps, height, users_fees = record.vault, 0, 0, 0, 0
    half, rules = record.elections.limits.at(0) // 2, record.elections.limits.rules_at(0)
    for tx, limit, is_new in _limits(record):
        leak, before, half, earned = half * (tx.height - height) // 144, half, limit // 2, _earned(record, tx)
        # A higher limit takes over what is in use, and a lower one that share of itself. Neither does until a payout has posted version 4.
        kept = 0 if is_new and rules < 4 else min(half, before)
        fee_outputs = sum(value for vout, (value, _) in enumerate(tx.outs) if (tx.txid, vout) in vault.fee_outputs)
        for_payouts = max(0, for_payouts - leak) * kept // before + _miners_fee(tx) - (earned - users_fees)
        for_sweeps = max(0, for_sweeps - leak - _returned(vault, height, tx.height)) * kept // before + fee_outputs
        height, users_fees, rules = tx.height, earned, record.elections.limits.rules_at(tx.relies_on)
        for purpose, level in (("payouts", for_payouts), ("sweeps", for_sweeps)):
            if level > half // 2:
                yield level <= half, f"by {tx.txid} the reserve has spent {level} sat on {purpose}, and the limit allows {half}"


def deep_halts(record):
    for halted, second_layer in zip(record.lines["halted"], record.lines["accepting"][1::2]):
        known = {tx.txid for time, tx in record.accepted if time < halted.t}
        new = [tx.txid for time, tx in record.accepted if time < second_layer.t and tx.txid not in known and commitment_of(tx)]
        yield not new, f"payouts {new} were signed before both layers had accepted the loss"
