#!/usr/bin/env python3
"""Judges a run's record against its two raw chains, and prints a verdict for each promise of PROMISES.md: `judge.py DIR`."""

import re
import sys
import traceback
from collections import Counter
from pathlib import Path

from checks import outcome
from checks.recycles import Doubt
from record import Record

# The list is frozen, so the checks that were written after it are named here.
LATER_CHECKS = {
    5: ["holders_follow_the_baton"],
    7: ["handovers_name_every_set"],
    15: ["status_fresh", "payments_stay_known"],
    16: ["knows_what_is_paid", "knows_payments"],
    23: ["one_per_reference"],
    30: ["paid_monotonic"],
    33: ["behind_says_so"],
    43: ["stays_final"],
    49: ["fee_limit"],
    52: ["votes_lower_the_rate"],
    60: ["restarts_unaided"],
    64: ["distinct_nonces"],
    65: ["hostile_minority", "bounded_delays", "bounded_memory"],
    66: ["formats_match_version"],
}
# The record shows only a part of these. docs/testing.md says which.
SEEN_IN_PART = {52, 64, 65, 66}


def promises():
    """Each promise's number, title and checks."""
    text = (Path(__file__).parent / "PROMISES.md").read_text()
    for number, title, checks in re.findall(r"(?m)^(\d+)\. \*\*(.+?)\*\*.*?(?:Check: (.*)|Not checked.*)$", text):
        yield int(number), title.rstrip(".,"), re.findall(r"`(\w+)`", checks) + LATER_CHECKS.get(int(number), [])


def verdict(number, outcomes):
    if complaints := [text for _, texts in outcomes for text in texts]:
        return "undecided" if all(isinstance(text, Doubt) for text in complaints) else "BROKEN"
    if not outcomes or not all(count for count, _ in outcomes):
        return "not exercised"
    return "held in part" if number in SEEN_IN_PART else "held"


def outcome_or_doubt(record, name, failures):
    """A record of two sealed histories can defeat a check. That fails the harness, but the other checks must still be heard."""
    try:
        return outcome(record, name)
    except Exception:
        failures.append(traceback.format_exc())
        return 1, [Doubt("the check itself failed")]


def tally(name, count, complaints):
    return f"{name} {len(complaints)} of {count}" if complaints else f"{name} {count}"


def summary(record):
    faults = Counter()
    for fault in record.lines["fault"]:
        if fault.do not in ("start", "resume", "snapshot", "heal"):
            faults[fault.do] += 1 if fault.do in ("partition", "silent_cut", "hashrate") else len(fault.nodes)
    counts = {
        "signed requests": len(record.signed),
        "payments": len(record.vault.payments),
        "deposits": len(record.lines["deposit"]),
        "calls": len(record.lines["call"]),
        "elections": len(record.elections.closers),
        "handovers": len(record.vault.held) - 1,
    }
    return [", ".join(f"{count} {name}" for name, count in each.items()) for each in (counts, faults)]


def report(out):
    """Prints the verdicts, saves them with every complaint, and returns the exit code."""
    record, verdicts, lines = Record(out), Counter(), []
    outcomes = {"harness": outcome(record, "harness")}
    for number, title, names in promises():
        outcomes.update({name: outcome_or_doubt(record, name, outcomes["harness"][1]) for name in names if name not in outcomes})
        found = verdict(number, [outcomes[name] for name in names])
        verdicts[found] += 1
        lines.append(f"{found:13} {number:>3}  {title}  [{', '.join(tally(name, *outcomes[name]) for name in names)}]")
    lines.append("")
    lines += [f"{name}: {text}" for name, (_, complaints) in outcomes.items() for text in complaints[:2] + complaints[2:][-1:]]
    lines += ["", *summary(record), ", ".join(f"{count} {name}" for name, count in verdicts.items())]
    (out / "verdicts.txt").write_text("\n".join(lines) + "\n")
    (out / "complaints.txt").write_text("".join(f"{name}: {text}\n" for name, (_, complaints) in outcomes.items() for text in complaints))
    print(*lines, sep="\n")
    return 2 if outcomes["harness"][1] else 1 if verdicts["BROKEN"] else 3 if verdicts["undecided"] else 0


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
