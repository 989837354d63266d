#!/usr/bin/env python3
"""Judges a run's record against its two raw chains, and prints a verdict for each promise of PROMISES.md: `judge.py DIR`."""

import gc
import re
import sys
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checks import outcome
from checks.recycles import Doubt
from parts import folders_of
from record import Record


def promises():
    """Each promise's number, title, text and checks."""
    text = (Path(__file__).parent / "PROMISES.md").read_text()
    for number, title, rest in re.findall(r"(?m)^(\d+)\. \*\*(.+?)\*\*(.*)$", text):
        checks = "".join(re.findall(r"Check(?:ed in part)?: (.*)", rest))
        yield int(number), title.rstrip(".,"), rest, re.findall(r"`(\w+)`", checks)


def verdict(wording, outcomes):
    if complaints := [text for _, texts in outcomes for text in texts]:
        return "undecided" if all(isinstance(text, Doubt) for text in complaints) else "BROKEN"
    if not outcomes:
        return "left to tests" if re.search(r"Tests?: ", wording) else "no check"
    if not all(count for count, _ in outcomes):
        return "not exercised"
    return "held in part" if "Checked in part: " in wording else "held"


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


def gaps(record):
    """What the run was to stage, and did not."""
    played = [act.name for act in record.lines["act"]]
    for programme in record.lines["programme"]:
        yield from (f"{name} was not played" for name in programme.acts if name not in played)
        yield from (f"{name} found nothing to examine" for name in programme.checks if not outcome_or_doubt(record, name, [])[0])
    yield from (f"the run lacked {line.what}, {record.when(line.t)}" for line in record.lines["unstaged"])


def exit_code(verdicts, outcomes, is_whole):
    """A shorter run is not meant to exercise every promise, but only those of its acts."""
    if outcomes["harness"][1]:
        return 2
    if verdicts["BROKEN"]:
        return 1
    return 3 if verdicts["undecided"] or outcomes["not staged"][1] or (is_whole and verdicts["not exercised"]) else 0


def judge_part(folder: Path) -> tuple[dict[str, tuple[int, list[str]]], list[str]]:
    """Each check's outcome on one record, and what that record holds."""
    if not (folder / "chains.json").exists():
        return {"harness": (1, ["the run broke off before it had collected the chains"])}, []
    gc.disable()  # Nothing in a record is garbage, and looking for some would take longer than judging.
    record, names = Record(folder), dict.fromkeys(name for *_, names in promises() for name in names)
    harness = outcome(record, "harness")
    outcomes = {name: outcome_or_doubt(record, name, harness[1]) for name in names}
    return {"harness": harness, "not staged": (0, list(gaps(record))), **outcomes}, [f"{folder.name}: {line}" for line in summary(record)]


def report(out):
    """Prints the verdicts, saves them with every complaint, and returns the exit code."""
    folders, verdicts, lines, summaries = folders_of(out), Counter(), [], []
    outcomes = defaultdict(lambda: (0, []))
    with ProcessPoolExecutor(len(folders)) as pool:
        for folder, (found, holds) in zip(folders, pool.map(judge_part, folders)):
            summaries += holds
            for name, (count, complaints) in found.items():
                placed = [type(text)(f"[{folder.name}] {text}") for text in complaints]
                outcomes[name] = outcomes[name][0] + count, outcomes[name][1] + placed
    for number, title, wording, names in promises():
        found = verdict(wording, [outcomes[name] for name in names])
        verdicts[found] += 1
        lines.append(f"{found:13} {number:>3}  {title}  [{', '.join(tally(name, *outcomes[name]) for name in names)}]")
    lines.append("")
    lines += [f"{name}: {text}" for name, (_, complaints) in outcomes.items() for text in complaints[:2] + complaints[2:][-1:]]
    lines += ["", *summaries, ", ".join(f"{count} {name}" for name, count in verdicts.items())]
    (out / "verdicts.txt").write_text("\n".join(lines) + "\n")
    (out / "complaints.txt").write_text("".join(f"{name}: {text}\n" for name, (_, complaints) in outcomes.items() for text in complaints))
    print(*lines, sep="\n")
    return exit_code(verdicts, outcomes, is_whole=len(folders) > 1)


if __name__ == "__main__":
    sys.exit(report(Path(sys.argv[1])))
