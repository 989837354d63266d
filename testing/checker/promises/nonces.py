"""Repricing, cancelling and replacing never pay twice, `final` is said only of the dead, and no fee is above its maximum."""

from bisect import bisect_right
from collections import Counter, defaultdict

from formats import SAVED_DEPTH

from .answers import FINAL
from .payments import ORPHANS

NODES_OWN_TROUBLES = ("busy", "not_ready")


def signed_by_nonce(run):
    """The ids of all that clients signed, by account and nonce."""
    ids = defaultdict(set)
    for kind in "request", "cancel", "transfer", "advertisement", "filler":
        for line in (line for line in run.recorded(kind) if "nonce" in line):
            ids[line["account"], line["nonce"]].add(line["id"])
    return ids


def one_request_for_each_nonce(run):
    by_nonce = signed_by_nonce(run)
    for (account, nonce), ids in by_nonce.items():
        if len(ids & run.heights.keys()) > 1:
            yield "a nonce was used twice", f"nonce {nonce} of {account}: {sorted(ids & run.heights.keys())}"
    rivals = {id: ids - {id} for ids in by_nonce.values() for id in ids}
    sent = run.recorded("sent")
    forks = [line["depth"] for line in run.history if line["type"] == "fault" and line.get("chain") == "larkspur"]
    for line in sent:
        if reason := judge_sending(run, line, rivals[line["id"]], forks):
            yield reason, str(line)

    cancels = {line["id"] for line in run.recorded("cancel")}
    for line in (line for line in run.recorded("requests") if "demand" in line):
        for about in (about for about in line["requests"] if about["id"] in cancels & run.heights.keys()):
            if run.heights[about["id"]] <= line["demand"][0] and about["state"] not in FINAL:
                yield "a saved cancellation was taken back", str(line)

    contested = [ids & run.heights.keys() for ids in by_nonce.values() if len(ids) > 1]
    ends = Counter("cancelled" if won & cancels else "withdrawn" if won else "unused" for won in contested)
    return f"{len(contested)} contested nonces {dict(ends)}; {len(sent)} answers, {sum(line['final'] for line in sent)} of them final"


def judge_sending(run, line, rivals, forks):
    lost_at = min((run.heights[id] for id in rivals if id in run.heights), default=None)
    if line["final"] != (line["code"] == "nonce_used"):
        return "final is not nonce_used"
    if line["final"]:
        if line["id"] in run.heights:
            return "final, yet recorded"
        if lost_at is None:
            return "final, though its nonce was free"
        if lost_at > (line["seen"] or [0])[0] or not could_be_sealed(run, lost_at, line["ms"], forks):
            return "final before the seal"
    elif line["code"] not in NODES_OWN_TROUBLES:
        if lost_at is not None and lost_at <= line["demand"][0]:
            return "dead, and not called so"
        if line["code"] is not None and not (line["code"] == "nonce_contested" and rivals):
            return "refused for no reason"
    return None


def could_be_sealed(run, height, ms, forks):
    """The header is the node's own word, so the block must also have been deep enough, but for orphans."""
    depth = bisect_right(run.made_ms, ms) - height + 1
    return depth >= SAVED_DEPTH - ORPHANS - max(forks, default=0)


def fees_stay_within_their_maximum(run):
    """An answer's fee is held to what had been signed by then, so that a later reprice excuses nothing."""
    offers = defaultdict(list)
    for line in run.recorded("offer"):
        offers[line["id"]].append(line)
    highest = {id: max(line["max_fee"] for line in lines) for id, lines in offers.items() if id in run.fees}
    for id, max_fee in highest.items():
        if run.fees[id] > max_fee:
            yield "above its maximum", f"{id} paid {run.fees[id]} sat, and offered {max_fee}"
    for line in run.recorded("requests"):
        for about in (about for about in line["requests"] if "fee" in about):
            id, fee = about["id"], about["fee"]
            if id in offers and not any(fee <= each["max_fee"] and each["ms"] <= line["ms"] for each in offers[id]):
                yield "above its maximum", f"{line['node']} at {line['ms']}: {about}"
            if about["state"] in FINAL and "provisional" not in about and fee != run.fees.get(id, fee):
                yield "a saved fee changed", f"{line['node']} at {line['ms']}: {about} paid {run.fees[id]} sat"
    too_low = sum(run.fees[id] > offers[id][0]["max_fee"] for id in highest)
    return f"{len(highest)} recorded offers, {too_low} of them only after a reprice; {len(offers) - len(highest)} were never recorded"
