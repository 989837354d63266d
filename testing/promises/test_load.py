"""`load.watch` on a machine whose clock, disk and counters are made up."""

import itertools
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import load


class EnoughError(Exception):
    pass


class Watching(unittest.TestCase):
    def denied(self, sync_seconds, own_share_of_bytes):
        """The share of ten seconds that the watch says went to others. Half of the cores are idle."""
        now, lines = 0, []

        def sleep(seconds):
            nonlocal now
            if now > 10:
                raise EnoughError
            now += seconds

        def counter(read):
            return map(read, itertools.count()).__next__

        machine = {
            "time": SimpleNamespace(time=lambda: now, sleep=sleep),
            "core_ticks": counter(lambda step: (800 * step, 400 * step)),
            "own_use": counter(lambda step: (400 * step, own_share_of_bytes * 10**8 * step)),
            "disk_bytes": counter(lambda step: 10**8 * step),
        }
        out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with (
            patch.multiple(load, create=True, **machine),
            patch("os.fdatasync", lambda _: sleep(sync_seconds)),
            self.assertRaises(EnoughError),
        ):
            load.watch(SimpleNamespace(out=out, log=lambda _, **line: lines.append(line)))
        return sum(line["share"] * (line["till"] - line["since"]) for line in lines) / now

    def test_a_disk_that_others_keep_busy_is_recorded(self):
        self.assertGreater(self.denied(sync_seconds=0.95, own_share_of_bytes=0.1), 0.7)

    def test_a_disk_that_the_nodes_keep_busy_excuses_nothing(self):
        self.assertEqual(self.denied(sync_seconds=0.95, own_share_of_bytes=1), 0)

    def test_nor_do_writes_of_others_that_hold_nobody_up(self):
        self.assertEqual(self.denied(sync_seconds=0.01, own_share_of_bytes=0.1), 0)


if __name__ == "__main__":
    unittest.main()
