"""What nodes told their clients. There are many answers, so a complaint is worded only for a wrong one."""

import bisect
import itertools
import math
from collections import Counter

from encoding import key_of
from reader.blocks import format_errors

# How long a node may take to hear of a Basalt reorg.
REORG_SECONDS = 2
# An id names every one of this many payouts. After a reorg that undoes them all, a payment that stands may come again.
PAYOUTS_NAMED = 7


def refusals_true(record):
    signed = {each.signature: each for each in record.lines["signed"]}
    refusals = [
        (call.body, call.reply) for call in record.lines["call"] if call.path == "/requests" and call.status not in (0, 200) and call.reply
    ]
    for call in record.replies("/requests/batch"):
        refusals += [(body, outcome["refused"]) for body, outcome in zip(call.body, call.reply) if "refused" in outcome]
    for body, error in refusals:
        request = signed[body["signature"]]
        if error["code"] == "nonce_used":
            winner = record.ledger.by_nonce.get((request.account, request.nonce))
            ok = winner and winner.id != request.id and (winner.kind == "cancel" or not error.get("cancelled"))
        elif error["code"] == "reference_used":
            winner = record.ledger.by_reference.get((request.account, request.reference))
            ok = winner and winner.id != request.id and (winner.kind == "cancel" or not error.get("cancelled"))
            ok = ok and error["final"] == (request.nonce is None)
        elif error["code"] == "expired":
            recorded = record.ledger.requests.get(request.id)
            ok = not error["final"] and body.get("last_height", math.inf) <= len(record.blocks)
            ok = ok and (not recorded or recorded.height > body["last_height"])
        else:
            deserved = {"bad_signature": request.forged, "recipient_is_vault": request.script in record.epoch_of}
            # `spenders_refused` and `pruned_only_when_old` judge when a node may say these two.
            deserved["spender_revoked"] = "spender" in body and _is_revoked(record.ledger, request.account, key_of(body["spender"]))
            deserved["pruned"] = (request.account, request.nonce) in record.ledger.by_nonce
            ok = not error["final"] and (error["retryable"] or deserved.get(error["code"]))
        yield ok, ok or f"{request.id} was refused with {error}"


def _is_revoked(ledger, account, spender):
    return any((each.kind, each.account, each.appointee) == ("revoke", account, spender) for each in ledger.requests.values())


def answers_true(record):
    accepted = {tx.txid: tx for _, tx in record.accepted}
    for call, id, status, saved in record.told:
        if not saved:
            continue
        request, told = record.ledger.requests.get(id), status.get("withdrawal")
        ok = request and request.height == status["height"]
        if ok and told:
            ok = all(told[field] == getattr(request, field) for field in ("seq", "fee", "amount", "script"))
        if ok and status["state"] == "paid":
            txid = told["payment"]["txid"]
            undone_later = any(call.t0 < time + REORG_SECONDS for time in record.unmined[txid])
            tx = (accepted if undone_later else record.vault.txs).get(txid)
            ok = tx and tx.outs[told["payment"]["vout"]] == (request.amount, request.script)
        yield ok, ok or f"{call.node} said {status} {record.when(call.t0)}"


def _no_denials(record, known_by, who=lambda call: None):
    """Examines each answer about a request that `who` had called saved, or been told so, by the time `known_by`."""
    for call, id, _, saved in record.answers:
        said = record.saved_at(id, who(call))
        if said < known_by(call):
            yield (
                saved,
                saved
                or f"{call.node}, up for {call.t0 - call.born:.0f} s, denied that {id} was saved {call.t0 - said:.3f} s after that was said, {record.when(call.t0)}",
            )


def never_stale(record):
    """Once any client has been told `saved`, no call that begins later is told less. There is no allowance."""
    return _no_denials(record, lambda call: call.t0)


def status_fresh(record):
    """A node that says `ready` counts every withdrawal that anyone had been told was saved."""
    said = sorted((call.t, status["withdrawal"]["seq"] + 1) for call, _, status, saved in record.told if saved and "withdrawal" in status)
    most = [0, *itertools.accumulate((count for _, count in said), max)]
    for call in record.replies("/status"):
        if call.reply["sync_state"] == "ready":
            told, due = call.reply["withdrawals"]["saved"], most[bisect.bisect(said, (call.t0,))]
            yield told >= due, told >= due or f"{call.node} was ready with {told} of {due} saved withdrawals, {record.when(call.t0)}"


def fresh_10s(record):
    return _no_denials(record, lambda call: call.t0 - 10)


def catches_up(record):
    return _no_denials(record, lambda call: call.born - 2)


def node_monotonic(record):
    return _no_denials(record, lambda call: call.t0, lambda call: call.node)


def seen_monotonic(record):
    return _no_denials(record, lambda call: call.t0 if call.sent else 0, lambda call: call.client)


def _stays_paid(record, known_by, who=lambda call: None):
    """As `_no_denials`, for `paid`. It leaves out a withdrawal whose payout a reorg has ever undone."""
    paid_at, undone = {}, set()
    for call, id, status, _ in record.told:
        if status and status["state"] == "paid":
            paid_at[who(call), id] = min(call.t, paid_at.get((who(call), id), math.inf))
            if record.unmined[status["withdrawal"]["payment"]["txid"]]:
                undone.add(id)
    for call, id, status, _ in record.told:
        said = paid_at.get((who(call), id), math.inf)
        if said < known_by(call) and id not in undone:
            ok = status and status["state"] == "paid"
            yield (
                ok,
                ok
                or f"{call.node}, up for {call.t0 - call.born:.0f} s, denied that {id} was paid {call.t0 - said:.2f} s after that was said, {record.when(call.t0)}",
            )


def knows_what_is_paid(record):
    return _stays_paid(record, lambda call: call.born - 2)


def paid_monotonic(record):
    return _stays_paid(record, lambda call: call.t0 if call.sent else 0, lambda call: call.client)


def balances(record):
    """A saved balance is the account's at some height between the one that the client had seen and the one that the node states."""
    for request in record.ledger.requests.values():
        yield request.funded, f"{request.id} overdrew its account"
    for call in record.replies(r"/accounts/\w+"):
        states, told = record.ledger.states[record.accounts[call.reply["key"]]], call.reply["saved"]
        first, last = (bisect.bisect(states, (height, math.inf)) for height in (call.sent[0] if call.sent else 0, call.seen[0]))
        ok = (told["nonce"], told["balance"]) in [state[1:] for state in states[first - 1 : last]]
        yield ok, ok or f"{call.node} said {call.reply} at {call.seen}, and the chain has {states[last - 1]}, {record.when(call.t0)}"


def _may_go_back(record, told, end, event):
    """Whether a stream that had reached `end` may go back to `event`. `told` has the last event of each stream and seq."""

    def is_undone(earlier):
        return any(earlier.t - REORG_SECONDS < time < event.t for time in record.unmined[earlier.txid])

    earlier, paid = told.get(((event.client, event.event), event.seq)), (event.client, "paid")
    if not earlier or event.event == "saved":
        return bool(earlier) and is_undone(earlier)
    if event.event == "confirmed":
        return is_undone(earlier) or told.get((paid, event.seq), earlier).t > earlier.t
    last_told = {each.txid: each for seq in range(end) if (each := told.get((paid, seq)))}
    newest = list(last_told.values())[-PAYOUTS_NAMED:]
    return is_undone(earlier) or (len(newest) == PAYOUTS_NAMED and all(map(is_undone, newest)))


def events(record):
    queue, expected, told = record.ledger.queue, Counter(), {}
    for event in record.lines["event"]:
        stream = (event.client, event.event)
        in_turn = event.seq == expected[stream] or (event.seq < expected[stream] and _may_go_back(record, told, expected[stream], event))
        told[stream, event.seq] = event
        ok = in_turn and event.seq < len(queue) and queue[event.seq].id == event.id
        yield (
            ok,
            ok
            or f"{event.node} told {event.client} {event.event} {event.seq} {event.id} when {expected[stream]} was next, {record.when(event.t)}",
        )
        expected[stream] = event.seq + 1
    for stream, count in expected.items():
        yield count == len(queue), f"{stream} ended at {count} of {len(queue)}"


def events_corrected(record):
    """The last that a listener was told of each payment names a payout on the final chain."""
    last = {(event.client, event.event, event.seq): event for event in record.lines["event"] if event.event != "saved"}
    for event in last.values():
        ok = event.txid in record.vault.txs
        yield ok, ok or f"{event.client} was left with {event.id} {event.event} in {event.txid}, {record.when(event.t)}"


def search(record):
    for call in record.replies("/search.*"):
        asked = call.path.split("=")[1].split("&")[0]
        found = [record.signed[item["request"]["id"]].reference for item in call.reply["items"] if item["kind"] != "duplicate"]
        duplicates = [record.ledger.requests.get(item["request"]["id"]) for item in call.reply["items"] if item["kind"] == "duplicate"]
        are_true = all(each and (each.kind, each.reference) == ("duplicate", asked) for each in duplicates)
        yield found == [asked] and are_true, f"{call.node} answered {call.path} with {call.reply}"


def one_chain(record):
    for parent, block in zip([None, *record.blocks], record.blocks):
        yield block.intact and (not parent or block.parent == parent.hash), f"block {block.height} does not follow its parent"
    hashes = {block.height: block.hash for block in record.blocks}
    for call in record.replies("/status"):
        sealed = call.reply["sealed"]
        if sealed["height"]:
            yield (
                hashes.get(sealed["height"]) == sealed["hash"],
                f"{call.node} sealed {sealed}, which is not in the final chain, {record.when(call.t)}",
            )


def formats_match_version(record):
    version = record.genesis["version"]
    for block, error in format_errors(version, record.blocks, record.elections.limits.amended_rules, record.genesis["params"]["epoch_blocks"]):
        yield not error, f"block {block.height}, under a genesis of version {version}, {error}"


def no_false_halt(record):
    """A deep reorg excuses `credit_undone` only until every node has been ready again."""
    reorgs, readies = [fault.t for fault in record.faults("reorg") if fault.depth >= 6], [ready.t for ready in record.lines["ready"]]
    recoveries = [(reorg, min((ready for ready in readies if ready > reorg), default=math.inf)) for reorg in reorgs]
    for call in record.replies("/status"):
        alarms = {alarm["name"] for alarm in call.reply["alarms"] if alarm["stops_signing"]}
        if any(reorg < call.t and call.t0 < ready for reorg, ready in recoveries):
            alarms.discard("credit_undone")
        yield not alarms, alarms and f"{call.node} halted with {alarms} {record.when(call.t)}"
