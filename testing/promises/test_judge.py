"""The judge's exit code, and that the list of promises names only checks and tests that exist."""

import re
import unittest
from collections import Counter, defaultdict
from pathlib import Path
from random import Random
from types import SimpleNamespace

import acts
import judge
import plant
from checks import CHECKS
from parts import LANES, PARTS

HERE = Path(__file__).parent
TOP = HERE.parent.parent
NAMED = {name for *_, names in judge.promises() for name in names}


class ExitCode(unittest.TestCase):
    def code(self, verdict="held", is_whole=True, **lines):
        record = SimpleNamespace(lines=defaultdict(list, lines), when=str)
        return judge.exit_code(Counter([verdict]), {"harness": (0, []), "not staged": (0, list(judge.gaps(record)))}, is_whole)

    def test_a_whole_check_must_exercise_every_promise(self):
        self.assertEqual([self.code(), self.code("not exercised"), self.code("not exercised", is_whole=False)], [0, 3, 0])

    def test_an_act_that_skipped_itself_fails_any_run(self):
        self.assertEqual(self.code(is_whole=False, unstaged=[SimpleNamespace(t=1, what="a final deposit")]), 3)

    def test_every_act_must_be_played_and_give_its_checks_something_to_examine(self):
        programme = [SimpleNamespace(acts=["deep_reorg"], checks=["recovers"])]
        act, note = [SimpleNamespace(name="deep_reorg")], [SimpleNamespace(check="recovers", ok=True, text="")]
        records = [{"act": act, "note": note}, {"act": act}, {"note": note}]
        self.assertEqual([self.code(is_whole=False, programme=programme, **lines) for lines in records], [0, 3, 3])


class TheList(unittest.TestCase):
    def test_the_judge_reads_every_promise(self):
        self.assertEqual([number for number, *_ in judge.promises()], list(range(1, 301)))

    def test_it_names_every_check_and_no_other(self):
        sources = "".join(file.read_text() for file in [*HERE.glob("*.py"), *HERE.glob("acts/*.py")])
        noted = set(re.findall(r'\.note\(\s*"(\w+)"', sources)) - {"harness"}
        self.assertEqual(NAMED, CHECKS.keys() | noted)

    def test_every_file_of_tests_that_it_names_exists(self):
        files = re.findall(r"`([\w/]+\.rs)`", (HERE / "PROMISES.md").read_text())
        self.assertEqual([file for file in files if not (TOP / file).exists() and not (TOP / "crates" / file).exists()], [])

    def test_every_check_of_a_record_has_a_planted_fault(self):
        self.assertEqual(CHECKS.keys() - {check for checks in plant.PLANTS.values() for check in checks}, set())

    def test_an_odd_and_an_even_seed_play_every_act(self):
        programmes = (PARTS[name].programme(Random(seed), seed) for seed in (0, 1) for lane in LANES for name in lane)
        self.assertEqual({act.__name__ for programme in programmes for act in programme}, set(acts.BY_NAME))


if __name__ == "__main__":
    unittest.main()
