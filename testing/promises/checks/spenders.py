"""What spenders could take, and what nodes said to them."""

from __future__ import annotations

from typing import TYPE_CHECKING

from encoding import key_of, unhex
from reader.requests import signed_digest
from reader.spenders import DAY_SLOTS, Spenders
from reader.taproot import verifies

from .findings import Findings

if TYPE_CHECKING:
    from record import Record

# What was spent counts for up to an hour more than a day, from a block that may be a little later than the refusal.
LONGEST_WAIT_SLOTS = DAY_SLOTS + 2 * 3600


def spenders_keep_to_limits(record: Record) -> Findings:
    """In an account with spenders, each request is signed by the key that it names, with authority and within that key's limit."""
    spenders, accounts = Spenders(), {each.account for each in record.ledger.requests.values() if each.appointee or each.spender}
    for block in record.blocks:
        for request in (each for each in block.requests if each.account in accounts):
            error = None
            if request.appointee:
                error = spenders.appoint(request.account, request.appointee, request.daily_limit)
            elif request.spender:
                cost = request.amount + record.ledger.requests[request.id].fee
                error = spenders.spend(request.account, request.spender, block.slot, cost)
            digest = signed_digest(record.genesis_hash, unhex(request.id), request.max_fee, request.last_height)
            if not verifies(unhex(request.spender or request.account), unhex(request.signature), digest):
                error = "not signed by the key that it names"
            yield not error, f"{request.id} in block {block.height}: {error}"


def spenders_refused(record: Record) -> Findings:
    """A node that has the blocks which its client has seen takes nothing that those forbid, and names the true cause."""
    history = [each for each in record.ledger.requests.values() if each.appointee or each.spender]
    for call in record.lines["call"]:
        if call.path != "/requests" or "spender" not in call.body or not call.sent or call.status in (0, 429, 503):
            continue
        pair, code = (key_of(call.body["account"]), key_of(call.body["spender"])), call.reply.get("code")
        orders = [each for each in history if (each.account, each.appointee) == pair]
        spent = [each for each in history if (each.account, each.spender) == pair and each.height <= call.sent[0]]
        spent = [each for each in spent if record.time_of(record.blocks[each.height - 1]) > call.t - DAY_SLOTS / record.genesis["speed"]]
        is_revoked, limit = any(each.kind == "revoke" for each in orders), max((each.daily_limit or 0 for each in orders), default=0)
        amount = call.body["action"]["withdraw"]["amount"] if "withdraw" in call.body["action"] else 0
        if call.status == 200 and call.reply["id"] in record.ledger.requests:
            continue  # The chain's own check judges it.
        if not orders:
            ok = code == "not_a_spender"
        elif any(each.kind == "revoke" and each.height <= call.sent[0] for each in orders):
            ok = code == "spender_revoked"
        elif code == "over_limit":
            ok = call.t0 < call.reply.get("fits_at_ms", 0) / 1000 < call.t + LONGEST_WAIT_SLOTS / record.genesis["speed"]
        elif code:
            ok = code == "spender_revoked" and is_revoked
        else:
            ok = amount + sum(each.amount + each.fee for each in spent) <= limit
        yield ok, f"{call.node} answered {call.body} with {call.reply}, {record.when(call.t0)}"


def revocations_get_through(record: Record) -> Findings:
    """It was saved while its sender waited, and cost nothing."""
    for line in record.lines["revoked"]:
        request = record.ledger.requests.get(line.id)
        yield request and not request.fee and record.saved_at(line.id) <= line.t, f"the revocation {line.id} was kept out"
