"""An exchange's addresses for its customers, and the feed of their deposits."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Iterator
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

from encoding import key_of, unhex
from reader.addresses import deposit_script, reclaim_leaf
from reader.taproot import output_script

if TYPE_CHECKING:
    from record import Record

FEED = ".*/deposit-feed.*"


def customer_addresses(record: Record) -> Iterator[tuple[bool, str]]:
    for call in record.replies(".*/deposit-addresses.*"):
        batch, account, first = call.reply, unhex(key_of(call.path.split("/")[2])), int(_parameter(call.path, "first"))
        key, root = unhex(batch["internal_key"]), unhex(batch["merkle_root"])
        for customer, given in enumerate(batch["addresses"], first):
            own = deposit_script(key, root, reclaim_leaf(account, batch["max_fee"], customer)).hex()
            ok = output_script(key, root).hex() == record.scripts.get(batch["epoch"]) and given == {"customer": customer, "script": own}
            yield ok, f"{call.node} gave customer {customer} the address {given}"


def feeds_agree(record: Record) -> Iterator[tuple[bool, str]]:
    """A page holds every entry that any node has ever shown between its two cursors, and tells each alike."""
    entries = _entries(record)
    for call in record.replies(FEED):
        since, till = _place(_parameter(call.path, "cursor")), _place(call.reply["cursor"])
        ok = since <= till and call.reply["items"] == [entry for place, entry in entries if since < place <= till]
        yield ok, "" if ok else f"{call.node} answered {call.path} with {call.reply['items']}, {record.when(call.t0)}"


def feed_exact(record: Record) -> Iterator[tuple[bool, str]]:
    """Each entry names who paid how much, and the entries of a credit never come to more than it."""
    payments, shares = {each.txid: each for each in record.lines["deposit"]}, Counter[tuple[str, str, int]]()
    credited = Counter[tuple[str, str, int]]()
    for credit in record.ledger.undone + record.ledger.credits:
        credited[credit.txid, credit.account, credit.block.height] += credit.amount
    for entry in _saved(record):
        payment = payments.get(entry["txid"]) or _unanswered_payment(record, entry["txid"])
        offer = record.offers.get(payment.script) if payment else None
        told = (entry["vout"], entry.get("customer"), entry["paid"], entry["amount"] + entry["fee"])
        yield bool(payment and offer and told == (0, offer.customer, payment.amount, payment.amount)), f"{entry} is not {payment}"
        if payment:
            shares[entry["vault_output"].split(":")[0], payment.account, entry["height"]] += entry["amount"]
    for credit, amount in shares.items():
        yield amount <= credited[credit], f"the feed shares out {amount} sat of {credit}, which is a credit of {credited[credit]}"


def feed_complete(record: Record) -> Iterator[tuple[bool, str]]:
    """A deposit that was credited before the last cursor has one `saved` entry. Only an undone credit can have more, and the feed takes each back."""
    if not (pages := record.replies(FEED)):
        return
    account, reached = key_of(pages[0].path.split("/")[2]), max(_place(call.reply["cursor"])[0] for call in pages)
    reached = max([reached, *(call.sent[0] for call in pages if call.sent and not call.reply["more"])])
    counts, undone = Counter(entry["txid"] for entry in _saved(record)), {credit.txid for credit in record.ledger.undone}
    again = Counter(entry["txid"] for entry in _saved(record) if entry["vault_output"].split(":")[0] in undone)
    forwards = {credit.txid for credit in record.ledger.credits if credit.account == account and credit.block.height < reached}
    for payment in record.lines["deposit"]:
        forward = record.vault.spender.get((payment.txid, 0))
        if payment.account == account and forward and forward.txid in forwards:
            count = counts[payment.txid]
            yield 1 <= count <= 1 + again[payment.txid], f"{payment.txid}, paid {record.when(payment.t)}, is in the feed {count} times"
    yield from _undone_entries(record, account, reached)


def _undone_entries(record: Record, account: str, reached: int) -> Iterator[tuple[bool, str]]:
    """Below `reached`, the entries with `undone` are just the named credits that a block has undone and not made again.

    An older set's credit is shared by its payments. Their entries add up to it, unless that block credits the account again.
    """
    shared = {
        (block.height, f"{credit.txid}:{credit.vout}"): None if any(again.account == account for again in block.credits) else credit.amount
        for block in record.blocks
        for credit in block.undone
        if block.height < reached and credit.account == account and not credit.payment
    }
    entries = [entry for _, entry in _entries(record) if "undone" in entry and entry["height"] < reached]
    for (height, output), amount in shared.items():
        taken = sum(entry["undone"]["amount"] for entry in entries if (entry["height"], entry["vault_output"]) == (height, output))
        yield amount in (None, taken), f"block {height} has undone {amount} sat of {output}, and the feed takes back {taken}"
    due = Counter(
        (block.height, *credit.payment.outpoint, credit.payment.customer, credit.amount, 0)
        for block in record.blocks
        for credit in block.undone
        if block.height < reached and credit.account == account and credit.payment
        if not any(again.account == account and again.payment == credit.payment for again in block.credits)
    )
    told = Counter(
        (entry["height"], entry["txid"], entry["vout"], entry["undone"].get("customer"), entry["undone"]["amount"], entry["amount"])
        for entry in entries
        # A payment that is named after its credit was undone has a second such entry.
        if not any(output == entry["vault_output"] and height <= entry["height"] for height, output in shared)
    )
    for credit in due | told:
        yield due[credit] == told[credit], f"blocks have undone {credit} {due[credit]} times, and the feed says so {told[credit]} times"


def _unanswered_payment(record: Record, txid: str) -> SimpleNamespace | None:
    """A faucet that was frozen pays after its caller has given up, so only Basalt shows that payment."""
    tx = record.vault.txs.get(txid)
    offer = tx and record.offers.get(tx.outs[0][1])
    return SimpleNamespace(amount=tx.outs[0][0], script=offer.script, account=key_of(offer.account)) if tx and offer else None


def _parameter(path: str, name: str) -> str:
    return str(re.findall(f"[?&]{name}=([^&]+)", path)[0])


def _place(cursor: str) -> tuple[int, ...]:
    return tuple(map(int, cursor.split("-")))


def _entries(record: Record) -> list[tuple[tuple[int, ...], dict[str, Any]]]:
    return sorted({_place(entry["cursor"]): entry for call in record.replies(FEED) for entry in call.reply["items"]}.items())


def _saved(record: Record) -> list[dict[str, Any]]:
    return [entry for _, entry in _entries(record) if entry["kind"] == "saved"]
