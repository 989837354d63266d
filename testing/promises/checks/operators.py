"""What operators ordered and were shown: pauses, amendments, alarms, `/readyz`, separate signers and the upgrade."""

from __future__ import annotations

import math
from collections.abc import Iterator
from types import SimpleNamespace
from typing import TYPE_CHECKING

from basalt_format import commitment_of

from .findings import Findings, describe, lines_for
from .recycles import SEAL_DEPTH, SIGNING_SECONDS, _has_quorum, _height_at, _markets_above_the_cap, _signing

if TYPE_CHECKING:
    from record import Record

PAUSE_SECONDS = 3 * 86_400
# A node may have had a branch that was this many blocks longer than the final chain was then.
FORK_BLOCKS = 2
ROLL_CALL_SECONDS, BELIEVED_SECONDS = 3, 10
# The harness has ended the cause of each of these by the end of a run.
PASSING_ALARMS = {
    "emergency",
    "withdrawal_overdue",
    "signer_paused",
    "fee_limit",
    "clock_behind",
    "key_in_use_elsewhere",
    "settlement_unconfirmed",
    "seating_undecided",
}


def _payouts_between(record: Record, since: float, till: float) -> list[str]:
    known = {tx.txid for time, tx in record.accepted if time <= since}
    return [tx.txid for time, tx in record.accepted if time < till and tx.txid not in known and commitment_of(tx)]


def _next(record: Record, after: float, *kinds: str, node: str | None = None) -> float:
    faults = (fault for fault in record.lines["fault"] if fault.do in kinds and node in (None, *fault.nodes))
    return min((fault.t for fault in faults if fault.t > after), default=math.inf)


def _statuses(record: Record, since: float, till: float, nodes: list[str] | None = None) -> list[SimpleNamespace]:
    return [call for call in record.replies("/status") if since < call.t0 and call.t < till and (not nodes or call.node in nodes)]


def _general_pauses(record: Record) -> Iterator[tuple[float, float]]:
    paused: set[str] = set()
    for fault in record.lines["fault"]:
        if fault.do == "operator_resume":
            paused -= set(fault.nodes)
        elif fault.do == "operator_pause":
            paused |= set(fault.nodes)
            if not any(_has_quorum(record, each, paused, set()) for each in _signing(record, fault.t, fault.t)):
                yield fault.t, _next(record, fault.t, "operator_resume")


def pauses_stop_payments(record: Record) -> Findings:
    """Only a block that was 12 deep before the last order can still be sealed, and only a payout that was signed can reach Basalt."""
    for since, till in _general_pauses(record):
        highest = _height_at(record, since) + FORK_BLOCKS - (SEAL_DEPTH - 1)
        for call in _statuses(record, since, till):
            yield call.reply["sealed"]["height"] <= highest, f"{call.node} sealed {call.reply['sealed']} in a pause, {record.when(call.t)}"
        payouts = _payouts_between(record, since + SIGNING_SECONDS, till)
        yield not payouts, f"{payouts} were signed in the pause that began {record.when(since)}"


def pause_lasts(record: Record) -> Findings:
    """Whatever has happened to a signer since, it says that its pause ends three days after the order."""
    orders: dict[str, SimpleNamespace] = {}
    for command in lines_for(record, "command", "pause_lasts"):
        order = orders[command.node] = orders[command.node] if command.args[1] == "status" else command
        end = command.said["until_ms"] if command.code == 0 else 0
        if order.args[1] == "resume":
            ok = end is None
        else:
            ok = order.t0 - 1 <= (end or 0) / 1000 - PAUSE_SECONDS / record.genesis["speed"] <= order.t + 1
        yield ok, f"at {command.node}, {describe(record, command)}"


def amendments_follow_approvals(record: Record) -> Findings:
    """Each node shows the fee settings that the approvals and the delays give at its tip. It is exercised once anyone approves."""
    is_exercised = any(request.amendment for request in record.ledger.requests.values())
    hashes = {block.height: block.hash for block in record.blocks}
    for call in record.replies("/status"):
        tip, told = call.reply["tip"], call.reply.get("fees")
        if told and hashes.get(tip["height"]) == tip["hash"]:
            ok = told == record.elections.limits.fees_at(tip["height"])._asdict()
            if is_exercised or not ok:
                yield ok, "" if ok else f"{call.node} had the fee settings {told} at height {tip['height']}, {record.when(call.t)}"


def approvals_valid(record: Record) -> Findings:
    for height, signer, is_valid in record.elections.limits.recorded:
        yield is_valid, f"block {height} records an invalid approval by {record.names.get(signer, signer)}"


def dear_markets_are_paid(record: Record) -> Findings:
    for since, till in _markets_above_the_cap(record):
        payouts = _payouts_between(record, since + SIGNING_SECONDS, till)
        yield bool(payouts), f"no payout was made while the market was above the cap, from {record.when(since)}"


def alarms_end(record: Record) -> Findings:
    raised: dict[str, set[str]] = {}
    last = {}
    for call in record.replies("/status"):
        last[call.node] = call.reply
        raised.setdefault(call.node, set()).update(alarm["name"] for alarm in call.reply["alarms"])
    for node, status in last.items():
        are_valid = not record.elections.void & {status["office"], status["tip"]["height"] // record.params.epoch_blocks}
        for name in raised[node] & (PASSING_ALARMS | ({"election_void"} if are_valid else set())):
            yield all(alarm["name"] != name for alarm in status["alarms"]), f"{node} still has the alarm {name} at the end"


def conflicts_halt(record: Record) -> Findings:
    for line in record.lines["after_the_robbery"]:
        alarms = {alarm["name"] for alarm in line.alarms if alarm["stops_signing"]}
        yield line.state == "halted" and "baton_lost" in alarms, f"{line.node} is {line.state} with {alarms} after the theft of the baton"


def clocks_distrusted(record: Record) -> Findings:
    """A node believes 10 s of a jump, and at double speed gains as much more as the jump lasts. No tip may be further ahead."""
    for fault in (fault for fault in record.faults("skew_clock") if fault.millis):
        till = _next(record, fault.t, "skew_clock")
        began = max(act.t for act in record.lines["act"] if act.t <= fault.t)
        for call in _statuses(record, began, till + 10):
            tip = call.reply["tip"]["height"]
            yield (
                tip <= _height_at(record, call.t + BELIEVED_SECONDS + till - began) + FORK_BLOCKS,
                f"{call.node} had block {tip} early, {record.when(call.t)}",
            )


def readyz_is_enough(record: Record) -> Findings:
    for line in record.lines["readyz"]:
        yield line.passed and not line.cold, f"{line}, {record.when(line.t)}"


def orders_need_the_socket(record: Record) -> Findings:
    for line in record.lines["order_at_node"]:
        ok = line.answer.get("code") == "invalid_request" and line.signer.get("until_ms", 0) is None
        yield ok, f"the node {line.node} answered an order to pause with {line.answer}, and its signer then said {line.signer}"


def node_speaks_for_its_signer(record: Record) -> Findings:
    for fault in record.faults("kill") + record.faults("pause"):
        for signer in (name for name in fault.nodes if name.endswith("-signer")):
            till = _next(record, fault.t, "start", "resume", node=signer)
            for call in _statuses(record, fault.t + ROLL_CALL_SECONDS, till, [signer.removesuffix("-signer")]):
                yield call.reply["sync_state"] != "ready", f"{call.node} was ready without its signer, {record.when(call.t0)}"


def versions_keep_apart(record: Record) -> Findings:
    for line in record.lines["went_back"]:
        yield line.is_refused, f"the release did not leave the migrated store of {line.node} as it was"
    for line in record.lines["stragglers"]:
        for call in _statuses(record, line.since, line.t, line.nodes):
            yield call.reply["sync_state"] != "ready", f"{call.node} was ready on the old release, {record.when(call.t0)}"


def upgrade_keeps_all(record: Record) -> Findings:
    """What the release had called saved is called so after the upgrade, and paid once."""
    for line in record.lines["stragglers"]:
        for call, id, _, saved in record.answers:
            if record.saved_at(id) < line.since < call.t0:
                yield saved, "" if saved else f"{call.node} denied {id} after the upgrade, {record.when(call.t0)}"
        for id, request in record.signed.items():
            if request.script and record.saved_at(id) < line.since:
                yield record.vault.paid_to.get(request.script) == [request.amount], f"{id} was saved before the upgrade, and not paid once"


def releases_mix(record: Record) -> Findings:
    """With each mix of nodes, Basalt was sent a payout for a withdrawal that was recorded under that mix."""
    for line in record.lines["mixed"]:
        commitments = (commitment_of(tx) for time, tx in record.accepted if line.since < time < line.t)
        yield any(each and each.paid > line.recorded for each in commitments), f"nothing new was paid with {line.upgraded} nodes upgraded"
