"""What the checks share."""

from __future__ import annotations

from collections.abc import Iterator
from types import SimpleNamespace
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from record import Record

# For each thing examined, something that is true if it was right, and the complaint if it was not.
Findings = Iterator[tuple[object, str]]


def lines_for(record: Record, kind: str, check: str) -> list[SimpleNamespace]:
    """The commands or the probes that were recorded for one check."""
    return [line for line in record.lines[kind] if line.check == check]


def describe(record: Record, command: SimpleNamespace) -> str:
    return f"`{' '.join(command.args[:3])}` exited with {command.code} {record.when(command.t)}, and said {str(command.said)[:600]}"
