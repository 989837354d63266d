#!/usr/bin/env python3
"""After a loss of unsynced writes that spared the machine's memory, compares each record with its anchor, and deletes the anchor.

Usage: record_against_anchor.py DATA_DIR. The anchor is written after the disk is synced, so it must never be ahead.
"""

import struct
import sys
from pathlib import Path

HEADER, SLOT = 4096, 80 * 1024


def newest(file: Path) -> bytes:
    """The value of the slot with the highest generation. The node itself checks the sums when it starts."""
    data = file.read_bytes()
    starts = range(HEADER + 32, len(data), SLOT)
    _, length, start = max((*struct.unpack_from("<QI", data, start), start) for start in starts)
    return data[start + 12 : start + 12 + length]


def writes(record: bytes) -> int:
    return int.from_bytes(record[98:106], "little")


for file in sorted(Path(sys.argv[1]).glob("**/device-*/*/record")):
    record = newest(file)
    anchor = Path(f"/dev/shm/larkspur-{record[34:66].hex()}.{record[1:33].hex()}.anchor")
    anchored = newest(anchor) if anchor.exists() else b""
    verdict = "cold" if not anchored else "kept" if writes(record) >= writes(anchored) else "LOST"
    print(verdict, file.parent.parent.name, writes(record), writes(anchored))
    anchor.unlink(missing_ok=True)
