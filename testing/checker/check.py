#!/usr/bin/env python3
"""Judges a run against its two chains. Exits with 0 if every promise held, 1 if one broke, 2 if DIR is unreadable."""

import argparse
import sys

from evidence import Evidence
from promises import CHECKS

SHOWN = 5


def judge(check, run):
    """Returns what a check found wrong, and what it looked at."""
    findings, steps = [], check(run)
    while True:
        try:
            findings.append(next(steps))
        except StopIteration as end:
            return findings, end.value


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", metavar="DIR", help="the output of `larkspur scenario`, or of probe.py --collect")
    # It lets a run end with withdrawals unpaid; there is no gain to measure. It is off because a halt fails any other run.
    # Turn it on for a scenario that must halt, such as credit-undone. No journal entry covers it.
    parser.add_argument("--halted", action="store_true", help="the run must have stopped with an alarm, wronging nobody")
    arguments = parser.parse_args()
    try:
        run = Evidence(arguments.dir, arguments.halted)
        run.queue
    except (OSError, ValueError, KeyError) as error:
        print(f"cannot read {arguments.dir}: {error!r}", file=sys.stderr)
        return 2

    broken = False
    for name, check in CHECKS.items():
        findings, looked_at = judge(check, run)
        broken |= bool(findings)
        print(f"{'BROKEN' if findings else 'held':7}{name:26}{looked_at}")
        for reason, details in findings[:SHOWN]:
            print(f"         {reason}: {details}")
        if len(findings) > SHOWN:
            print(f"         and {len(findings) - SHOWN} more")
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
