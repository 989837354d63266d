"""An event stream tells each `saved` and `paid` once and in order, from any cursor and at any node.

What the events say about their withdrawals is judged with all other answers.
"""

from collections import defaultdict

from reader.basalt import Outpoint

from .answers import FINAL, REACTING_MS


def streams_lose_and_repeat_nothing(run):
    events = defaultdict(list)
    for line in run.recorded("event"):
        events[line["stream"]].append(line)
    streams = [line for line in run.recorded("stream") if line["stream"] in events]
    first_reorg_ms = min((line["ms"] for line in run.logged("disconnected")), default=float("inf"))
    for stream in streams:
        yield from judge_order(stream["cursor"], events[stream["stream"]], first_reorg_ms)
        yield from judge_corrections(run, events[stream["stream"]])
        yield from judge_progress(events[stream["stream"]])
    told = sum("request" in line for each in events.values() for line in each)
    return f"{told} events over {len(streams)} connections to {len({line['node'] for line in streams})} nodes"


def judge_order(cursor, events, first_reorg_ms):
    saved, paid = cursor
    for line in events:
        if line["cursor"][1] < paid + (line["event"] == "paid") and line["ms"] >= first_reorg_ms:
            paid = line["cursor"][1] - (line["event"] == "paid")
        if line["event"] != "status":
            seq, state = line["request"]["seq"], line["request"]["state"]
            due = saved if line["event"] == "saved" else paid
            if seq != due:
                yield "an event was skipped" if seq > due else "an event was repeated", f"place {due} was due: {line}"
            elif state not in FINAL or "provisional" in line["request"] or (line["event"] == "paid" and (state != "paid" or seq >= saved)):
                yield "an event came too soon", str(line)
            saved, paid = (seq + 1, paid) if line["event"] == "saved" else (saved, seq + 1)
        if line["cursor"] != [saved, paid]:
            yield "wrong cursor", f"{saved}-{paid} was due: {line}"
            saved, paid = line["cursor"]


def judge_corrections(run, events):
    """Each payout spends the one before. So before a payment that stands, every earlier one that fell is told again."""
    fallen = set()
    for line in events:
        if line["event"] == "paid" and "output" in line["request"]:
            about = line["request"]
            if run.mined_at.get(Outpoint.parse(about["output"]).txid) != about["basalt_height"]:
                fallen.add(about["seq"])
                continue
            fallen.discard(about["seq"])
            if fallen and min(fallen) < about["seq"]:
                yield "an undone payment was not told again", f"place {min(fallen)}, before {line}"
                fallen.clear()


def judge_progress(events):
    """A stream that goes on sending the status of a ready node must also send what that status counts."""
    owed = None
    for line in events:
        if line["event"] != "status":
            continue
        if owed and (line["sync_state"] != "ready" or line["cursor"][0] >= owed["saved"]):
            owed = None
        if owed and line["ms"] > owed["ms"] + REACTING_MS:
            yield "a stream stalled", f"{owed}, and then {line}"
            return
        if owed is None and line["sync_state"] == "ready":
            owed = line
