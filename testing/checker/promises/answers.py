"""Promise 6: what clients were told is true of the final chains, and is never taken back."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate
from typing import NamedTuple

from reader.basalt import Outpoint
from reader.encoding import key_bytes
from reader.requests import named_id, withdraw_action, withdrawal_id

FINAL = ("saved", "pending", "paid")
# How long a node may take to act on what it has just learned: to stop signing, or to send an event. No answer gets this allowance.
REACTING_MS = 2_000
REFUSALS = {
    "another's key": "bad_signature",
    "another network": "bad_signature",
    "dust": "dust",
    "an odd script": "non_standard_recipient",
}


class Told(NamedTuple):
    """One answer about one request. A field is None where the record does not have it."""

    node: str
    sent_ms: int
    ms: int
    id: str
    state: str
    seq: int
    height: int
    output: str
    basalt_height: int
    provisional: bool


def told(run):
    def one(line, about, state):
        details = (about.get(field) for field in ("seq", "height", "output", "basalt_height", "provisional"))
        return Told(line["node"], line.get("sent_ms"), line["ms"], about["id"], state, *details)

    for line in run.history:
        if line["type"] in ("saved", "paid", "lookup"):
            # The lab does not write down whether a payment was provisional, which past a deadline it may be.
            state = line.get("state", line["type"])
            provisional = state in ("pending", "paid") and run.basalt_tip(line["ms"]) >= run.first_deadline
            yield one(line, {**line, "provisional": provisional}, state)
    for line in run.recorded("requests"):
        for about in line["requests"]:
            yield one(line, about, about["state"])
    for line in run.recorded("event"):
        if "request" in line:
            yield one(line, line["request"], line["request"]["state"])


def answers_are_true(run):
    places = {withdrawal.id: seq for seq, withdrawal in enumerate(run.queue)}
    others = {line["id"] for kind in ("transfer", "advertisement", "filler", "cancel") for line in run.recorded(kind)}
    count = 0
    for answer in told(run):
        count += 1
        if answer.provisional and run.basalt_tip(answer.ms) < run.first_deadline:
            yield "provisional with no emergency", str(answer)
        if answer.state in FINAL and answer.id not in others:
            yield from judge_final(run, answer, places.get(answer.id))
        elif answer.state in FINAL and answer.id not in run.heights:
            yield "saved, then lost", str(answer)
        elif answer.state in FINAL and answer.height not in (None, run.heights[answer.id]):
            yield "saved, then moved", str(answer)
    yield from judge_requests(run, places)
    yield from judge_statuses(run)
    yield from judge_balances(run)
    statuses, balances, cheats = (len(run.recorded(kind)) for kind in ("status", "account", "cheat"))
    return f"{count} about requests, {statuses} statuses, {balances} balances, {cheats} to bad requests"


def judge_final(run, answer, seq):
    if seq is None:
        yield "saved, then lost", str(answer)
    elif answer.seq not in (None, seq) or answer.height not in (None, run.queue[seq].height):
        yield "saved, then moved", f"{answer} is at place {seq} of block {run.queue[seq].height}"
    elif answer.output:
        txid, vout = Outpoint.parse(answer.output)
        payout = run.payouts.get(txid)
        if payout is None or vout not in payout.payments or payout.start + list(payout.payments).index(vout) != seq:
            yield "not its payment", str(answer)
        elif answer.state == "paid":
            mined = run.mined_at.get(txid)
            stands = mined is not None and answer.basalt_height in (None, mined)
            # An event has no question, so it may tell of any block that once held the payout.
            lost = run.undone_since(answer.sent_ms or 0)
            was_undone = any(txid in block["txids"] and answer.basalt_height in (None, block["height"]) for block in lost)
            if not (stands or was_undone):
                yield "paid, but not mined", str(answer)


def judge_requests(run, places):
    for line in run.recorded("request"):
        account, script = key_bytes(line["account"]), bytes.fromhex(line["script"])
        if "nonce" in line:
            asked = withdrawal_id(account, line["nonce"], script, line["sats"], line.get("reference"))
        else:
            asked = named_id(account, withdraw_action(script, line["sats"]), line["reference"])
        if asked.hex() != line["id"]:
            yield "wrong id", str(line)
    references = {line["id"]: line.get("reference") for line in run.recorded("request")}
    for line in run.recorded("requests") + run.recorded("event"):
        for about in line.get("requests", [line.get("request", {})]):
            if "reference" in about and about["reference"] != references.get(about["id"], about["reference"]):
                yield "wrong reference", f"{line['node']}: {about}"
    for line in run.withdrawals:
        if "refused" in line and line["id"] in places:
            yield "refused, then recorded", line["id"]
        elif "refused" not in line and line["id"] not in places and not run.halted:
            yield "neither refused nor recorded", line["id"]
    # The probe asks only for what it can afford, so no node that has caught up can have a reason to refuse for good.
    for line in run.recorded("refusal"):
        yield "refused for no reason", str(line)
    for line in run.recorded("cheat"):
        if line["code"] != REFUSALS[line["flaw"]]:
            yield "a bad request was not refused as such", str(line)
        elif line.get("final"):
            yield "final, though its nonce was free", str(line)


def judge_statuses(run):
    heights = [withdrawal.height for withdrawal in run.queue]
    mined = [run.mined_at[payout.tx.txid] for payout in run.mined_payouts]
    paid = [0] + [payout.end for payout in run.mined_payouts]
    for line in run.recorded("status"):
        height, hash = line["sealed"]
        if run.larkspur_hash(height) not in (hash, None):
            yield "sealed, then undone", str(line)
        elif line["saved"] != bisect_right(heights, height):
            yield "wrong count of saved", str(line)
        elif line["sync_state"] == "ready":
            tip = line["basalt_height"]
            if line["paid"] > max(paid[bisect_right(mined, tip)], paid_on_a_lost_branch(run, tip)):
                yield "paid, but not mined", str(line)


def paid_on_a_lost_branch(run, tip):
    """The most withdrawals that were paid up to that height in blocks which a reorg removed, if it removed one of that height."""
    lost = [block for block in run.disconnected if block["height"] <= tip and tip in run.undone]
    return max((run.payouts[txid].end for block in lost for txid in block["txids"] if txid in run.payouts), default=0)


def judge_balances(run):
    """The probe's account gets nothing, so its saved nonce says what must have left it."""
    for opening in run.recorded("opening"):
        own = [line for line in run.probe if line["type"] in ("request", "cancel") and line["account"] == opening["account"]]
        won = sorted((line for line in own if line["id"] in run.fees), key=lambda line: line["nonce"])
        spent = [0, *accumulate(line.get("sats", 0) + run.fees[line["id"]] for line in won)]
        for line in run.recorded("account"):
            made = line["nonce"] - opening["nonce"]
            if line["account"] == opening["account"] and made >= 0:
                if made >= len(spent) or line["balance"] != opening["balance"] - spent[made]:
                    yield "wrong balance", str(line)


class Said:
    """The longest run of saved withdrawals that had been confirmed by each moment."""

    def __init__(self, claims):
        claims = sorted(claims)
        self.times = [ms for ms, _ in claims]
        self.most = [0, *accumulate((count for _, count in claims), max)]

    def before(self, ms):
        return self.most[bisect_left(self.times, ms)]

    def since(self, count):
        return self.times[bisect_left(self.most, count) - 1]


def bounds(run):
    """Each answer as `(node, sent_ms, ms, at least, at most, the answer)`, of how many withdrawals it takes as saved."""
    places = {withdrawal.id: seq for seq, withdrawal in enumerate(run.queue)}
    for answer in told(run):
        seq = places.get(answer.id)
        if seq is not None:
            least, most = (seq + 1, len(places)) if answer.state in FINAL and not answer.provisional else (0, seq)
            yield answer.node, answer.sent_ms, answer.ms, least, most, answer
    for line in run.recorded("status"):
        if line["sync_state"] == "ready":
            yield line["node"], line["sent_ms"], line["ms"], line["saved"], line["saved"], line


def none_from_the_past(run):
    """No answer lacks what any node had called saved before the question was sent."""
    answers = list(bounds(run))
    claims, returns = defaultdict(list), defaultdict(list)
    for node, _, ms, least, _, _ in answers:
        claims[node].append((ms, least))
    by_node = {node: Said(each) for node, each in claims.items()}
    by_anyone = Said(claim for each in claims.values() for claim in each)
    for line in run.recorded("fault"):
        if line["do"] in ("restart", "resume"):
            for node in line["processes"]:
                returns[node].append(line["ms"])
    for line in run.recorded("silence"):
        returns[line["node"]].append(line["sent_ms"])

    judged = 0
    for node, sent_ms, _, _, most, answer in answers:
        # Without the time of the question, a stale answer cannot be told from a slow one.
        if sent_ms is None:
            continue
        judged += 1
        if most >= by_anyone.before(sent_ms):
            continue
        known_since = by_anyone.since(most + 1)
        if most < by_node[node].before(sent_ms):
            yield "saved, then taken back", str(answer)
        elif any(known_since < ms <= sent_ms for ms in returns[node]):
            yield "answered before catching up", f"{sent_ms - known_since} ms behind: {answer}"
        else:
            yield "ready, but behind", f"{sent_ms - known_since} ms behind: {answer}"
    return f"{judged} answers across {sum(map(len, returns.values()))} returns"


def is_laggards_halt(run, upgrades, status):
    """A node on the last release stops at the last block of the old rules, and cannot read the payout that then posts the new ones."""
    upgrades = (line for line in upgrades if line["ms"] < status["sent_ms"])
    known, alarms = {5: (2, {"unknown_rules", "baton_lost"}), 6: (3, {"unknown_rules"})}.get(run.genesis["version"], (0, set()))
    began_old = known > 0 and run.from_release and not status["node"].startswith("follower")
    is_old = began_old and not any(status["node"] in line["processes"] for line in upgrades)
    last = min((height for height, rules in run.amendments.rules.items() if rules > known), default=0)
    # A node and its separate signer reach that block at different moments, and the status mixes what both say.
    is_due = 0 < last and status["tip"] <= last and run.larkspur[last - 1]["produced_ms"] <= status["ms"]
    return is_old and is_due and set(status["stops_signing"]) <= alarms


def alarms(run):
    """Faults that only cost time halt nobody. A Basalt reorg that undoes a credit halts everybody, at once and until the operators act."""
    last = {line["node"]: line for line in run.recorded("status")}
    halts = [line for line in run.recorded("status") if line["sync_state"] == "halted" or line["stops_signing"]]
    upgrades = [line for line in run.recorded("fault") if line["do"] == "upgrade"]
    halts = [line for line in halts if not is_laggards_halt(run, upgrades, line)]
    accepted_ms = min((line["ms"] for line in run.recorded("fault") if line["do"] == "accept_loss"), default=math.inf)
    has_recovered = run.rewound_at and not run.halted
    if not run.halted and not has_recovered:
        for node, line in {line["node"]: line for line in halts}.items():
            yield "halted", f"{node}: {line['stops_signing']}"
        return f"none on {len(last)} nodes"
    if not halts:
        yield "no alarm", "the probe saw none"
        return "none"
    for node, line in last.items():
        if has_recovered and line["stops_signing"]:
            yield "still halted", node
        elif not has_recovered and not line["stops_signing"]:
            yield "no alarm", node
    for line in halts if has_recovered else []:
        is_due = line["ms"] >= min(run.deep_reorgs, default=math.inf) and line["sealed"][0] < run.rewound_at
        if line["stops_signing"] != ["credit_undone"] or not is_due:
            yield "halted", f"{line['node']}: {line['stops_signing']}"
    first = min(line["ms"] for line in halts)
    for tx in run.vault_spends:
        if first + REACTING_MS < run.accepted_ms.get(tx.txid, 0) < (accepted_ms if has_recovered else math.inf):
            yield "signed after the alarm", tx.txid
    return f"{sorted({name for line in halts for name in line['stops_signing']})} on {len(last)} nodes"
