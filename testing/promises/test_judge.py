"""The judge's exit code, the times of faults, the staging of the upgrade, and that the list of promises names only checks and tests that exist."""

import re
import unittest
from collections import Counter, defaultdict
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock, patch

import acts
import judge
import plant
from acts import upgrading
from basalt_format import SEATS
from checks import CHECKS
from checks.answers import events, refusals_true
from checks.customers import _undone_entries
from checks.finality import cold_devices_wait
from checks.payments import _followed_runs
from checks.recycles import _signed_in_office, _spans_without_quorum, sweeps_whole
from cluster import Cluster
from encoding import Key, key_of
from parts import LANES, PARTS
from reader.references import Use, reference_errors

HERE = Path(__file__).parent
TOP = HERE.parent.parent
NAMED = {name for *_, names in judge.promises() for name in names}


class UndoneEntries(unittest.TestCase):
    def test_the_feed_must_take_back_just_the_credits_that_blocks_have_undone(self):
        payment = SimpleNamespace(outpoint=("ab", 1), customer=7)
        block = SimpleNamespace(height=5, undone=[SimpleNamespace(account="a", amount=90, payment=payment)], credits=[])
        entry = {"cursor": "5-1000000-1", "height": 5, "txid": "ab", "vout": 1, "amount": 0, "undone": {"customer": 7, "amount": 90}}

        def holds(blocks, items):
            record = SimpleNamespace(blocks=blocks, replies=lambda _: [SimpleNamespace(reply={"items": items})])
            return all(ok for ok, _ in _undone_entries(record, "a", 6))

        self.assertEqual([holds([block], [entry]), holds([block], []), holds([], [entry])], [True, False, False])


class FollowedRuns(unittest.TestCase):
    def test_a_refused_retry_counts_only_if_it_names_its_own_payment_and_that_is_shown_as_paid(self):
        def holds(runs=2, id="own", code=0, **said):
            followed = SimpleNamespace(script="aa", id=id, code=code, said={"id": id, "state": "paid"} | said)
            lines = {"wallet_run": [SimpleNamespace(script="aa")] * runs, "wallet_followed": [followed]}
            requests = {"own": SimpleNamespace(script="aa"), "other": SimpleNamespace(script="bb")}
            return all(ok for ok, _ in _followed_runs(SimpleNamespace(lines=lines, ledger=SimpleNamespace(requests=requests))))

        self.assertTrue(holds() and holds(code=-9))
        for wrong in {"runs": 1}, {"id": "other"}, {"id": "unrecorded"}, {"code": 1}, {"state": "submitted"}:
            self.assertFalse(holds(**wrong), wrong)


class Refusals(unittest.TestCase):
    def test_pruned_needs_a_used_nonce_and_spender_revoked_a_revocation(self):
        spender = Key("spender").text

        def holds(code, used=(), requests=()):
            signed = SimpleNamespace(signature="s", id="id", account="account", nonce=7, forged=False, script="aa")
            body, reply = {"signature": "s", "spender": spender}, {"code": code, "final": False, "retryable": False}
            lines = {"signed": [signed], "call": [SimpleNamespace(path="/requests", status=410, body=body, reply=reply)]}
            ledger = SimpleNamespace(by_nonce=dict.fromkeys(used), requests=dict(enumerate(requests)))
            return all(ok for ok, _ in refusals_true(SimpleNamespace(lines=lines, ledger=ledger, epoch_of={}, replies=lambda _: [])))

        revocation = SimpleNamespace(kind="revoke", account="account", appointee=key_of(spender))
        self.assertEqual([holds("pruned", used=[("account", 7)]), holds("pruned", used=[("account", 6)])], [True, False])
        self.assertEqual([holds("spender_revoked", requests=[revocation]), holds("spender_revoked")], [True, False])


class CaseMarks(unittest.TestCase):
    def test_from_version_4_on_a_reference_in_mixed_case_uses_up_its_mark(self):
        mark = re.search(r"`PayPal-7` is `(case-\w+)`", (TOP / "docs/formats.md").read_text())[1]
        for first, rules, is_used in ("PayPal-7", 4, True), ("PayPal-7", 3, False), ("paypal-7", 4, False):
            uses = [Use("id", "cancel", "account", reference, 9, 1, True, rules) for reference in (first, mark)]
            self.assertEqual(any(error for _, error in reference_errors(uses)), is_used)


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


class Outages(unittest.TestCase):
    DEVICES = [f"device-{number}" for number in range(SEATS)]

    def outage(self, stop, go):
        """The harness stops one device each second from 101, and brings one back each second from 201."""
        lines, clock = [], SimpleNamespace(now=100)

        def tick(*_):
            clock.now += 1

        nodes = [SimpleNamespace(name=name, pause=tick, resume=tick) for name in self.DEVICES]
        cluster = SimpleNamespace(kill=tick, start=tick, log=lambda _, **fields: lines.append(SimpleNamespace(t=clock.now, **fields)))
        with patch("time.time", lambda: clock.now):
            Cluster.fault(cluster, stop, nodes)
            clock.now = 200
            Cluster.fault(cluster, go, nodes)
        signers = SimpleNamespace(epoch=0, devices=self.DEVICES, members=[("member", 1)])
        names = {name: name for name in [*self.DEVICES, "member"]}
        elections = SimpleNamespace(closers=[], sets={0: signers})
        record = SimpleNamespace(lines={"fault": lines}, names=names, elections=elections, time_of=None)
        spans = list(_spans_without_quorum(record, 0, 300))
        return spans[0][0], spans[-1][1]

    def test_a_quorum_is_away_from_when_the_fifth_device_has_stopped_until_the_eleventh_is_back(self):
        self.assertEqual([self.outage("kill", "start"), self.outage("pause", "resume")], [(105, 211)] * 2)


class PowerCuts(unittest.TestCase):
    def record(self, word: str, at: int = 103, sealed: int = 0, state: str = "rejoining") -> Any:
        """Every device reboots at 100 and starts at 102, `word` is given at 103, and a device shows its status `at` that time."""
        devices = Outages.DEVICES
        steps = (100, "kill"), (100, "reboot"), (102, "start"), (103, word)
        faults = [SimpleNamespace(t=time, do=do, nodes=devices) for time, do in steps]
        status = SimpleNamespace(t0=at, t=at, node=devices[0], reply={"sealed": {"height": sealed}, "sync_state": state})
        return SimpleNamespace(
            lines={"fault": faults},
            faults=lambda do: [fault for fault in faults if fault.do == do],
            replies=lambda _: [status],
            names={name: name for name in [*devices, "member"]},
            elections=SimpleNamespace(closers=[], sets={0: SimpleNamespace(epoch=0, devices=devices, members=[("member", 1)])}),
            blocks=[],
            time_of=None,
            when=str,
        )

    def test_a_quorum_that_is_left_to_the_members_is_away_for_only_ten_seconds_more(self) -> None:
        ends = [list(_spans_without_quorum(self.record(word), 0, 300))[-1][1] for word in ("members_vouch", "confirm_disk", "heal")]
        self.assertEqual(ends, [113, 103, 300])

    def test_devices_go_on_only_after_a_word_and_the_members_word_does_not_end_their_leases(self) -> None:
        cases = [
            ("heal", 150, 1, "rejoining", False),
            ("heal", 150, 0, "ready", False),
            ("members_vouch", 101, 1, "rejoining", False),
            ("members_vouch", 105, 0, "ready", False),
            ("members_vouch", 105, 1, "rejoining", True),
            ("members_vouch", 109, 1, "ready", True),
            ("confirm_disk", 105, 1, "ready", True),
        ]
        for word, at, sealed, state, holds in cases:
            with self.subTest(word=word, at=at, state=state):
                self.assertEqual(all(ok for ok, _ in cold_devices_wait(self.record(word, at, sealed, state))), holds)


class PayoutsOfASkippedTerm(unittest.TestCase):
    def accuses(self, mined: int, accepted: int = 109, seated: int = 112, dead: int = 5, deadline: int = 4032) -> bool:
        """A payout stays with set 0. Set 1's term is from 72 to 132, devices are dead from 50 to 110, and all are ready at 113."""
        devices = Outages.DEVICES
        faults = [SimpleNamespace(t=time, do=do, nodes=devices[:dead]) for time, do in ((50, "kill"), (110, "start"))]
        played = [SimpleNamespace(t=time, stops_payments=True) for time in (0, 200)]
        sets = {epoch: SimpleNamespace(epoch=epoch, devices=devices, members=[("member", 1)], deadline=deadline) for epoch in (0, 1)}
        blocks = [SimpleNamespace(t=height, withdrawals=0) for height in range(1, 200)]
        payout = SimpleNamespace(txid="payout", relies_on=90, height=1, coins=[(1, "home")], paid_before=0)
        record = SimpleNamespace(
            lines=defaultdict(list, fault=faults, act=played, ready=[SimpleNamespace(t=113)]),
            names={name: name for name in [*devices, "member"]},
            params=SimpleNamespace(epoch_blocks=60, emergency_delay_blocks=4032),
            elections=SimpleNamespace(closers=[blocks[59]], sets=sets),
            epoch_of={"home": 0},
            blocks=blocks,
            vault=SimpleNamespace(payouts=[payout]),
            accepted=[(accepted, payout)],
            basalt_log=[SimpleNamespace(event="connected", height=1, ms=1000 * mined)],
            time_of=lambda block: block.t,
            faults=lambda _: [],
            replies=lambda _: [SimpleNamespace(t=seated, reply={"items": [{"epoch": 1}]})],
        )
        return bool(_signed_in_office(record, 1))

    def test_one_that_was_signed_without_a_quorum_and_mined_after_the_term_proves_nothing(self) -> None:
        self.assertFalse(self.accuses(mined=133))

    def test_it_counts_if_it_was_mined_in_the_term_or_signed_with_a_quorum_or_after_the_seating(self) -> None:
        self.assertTrue(self.accuses(mined=131))
        self.assertTrue(self.accuses(mined=133, accepted=111))
        self.assertTrue(self.accuses(mined=133, dead=4))
        self.assertTrue(self.accuses(mined=133, seated=100))
        self.assertTrue(self.accuses(mined=133, seated=100, deadline=0))


class Consolidations(unittest.TestCase):
    def passes(self, version=6, posts=(None, None), to="home", first=2, coins=100, items=1, burnt=900):
        """The second of two payouts sends 900 sat to its own address as output 2, and as much to an old one as output 3."""
        outs = [(10**8, "home"), (0, "commitment"), (900, "home"), (900, "old")]
        payouts = [SimpleNamespace(txid=txid, outs=outs, rules=rules) for txid, rules in zip(("parent", "payout"), posts, strict=True)]
        sweep = SimpleNamespace(
            txid="sweep",
            ins=[("payout", first), *(("coins", vout) for vout in range(coins))],
            coins=[outs[first], *[(1_000, outs[first][1])] * coins],
            witnesses=[[b""] * items] * (1 + coins),
            outs=[(1_000 * coins + 900 - burnt, to)],
        )
        record = SimpleNamespace(
            genesis={"version": version},
            params=SimpleNamespace(committee_size=20, max_tx_size=101_056),
            epoch_of={"old": 0, "home": 1, "next": 2},
            vault=SimpleNamespace(payouts=payouts, sweeps=[sweep], fee_outputs={("payout", 2), ("payout", 3)}),
        )
        return [ok for ok, _ in sweeps_whole(record)] == [True]

    def test_one_needs_version_3_from_genesis_or_from_an_earlier_payout(self):
        self.assertTrue(self.passes())
        self.assertEqual([self.passes(5, posts) for posts in ((3, None), (None, 3), (2, None))], [True, False, False])

    def test_it_is_one_whole_batch_by_the_key_path_and_burns_only_its_own_fee_output(self):
        for flaw in {"coins": 99}, {"items": 4}, {"burnt": 901}, {"first": 3, "to": "old"}:
            self.assertFalse(self.passes(**flaw), flaw)

    def test_a_sweep_that_leaves_burns_only_a_fee_output_that_was_sent_for_that(self):
        self.assertEqual([self.passes(first=3), self.passes(to="next", burnt=0), self.passes(to="next", burnt=1)], [True, True, False])


class RepeatedEvents(unittest.TestCase):
    def passes(self, undone: range, *repeats: str) -> bool:
        """Ten withdrawals are paid and confirmed in a payout each, and a reorg undoes some. The `repeats` then start from the second."""
        rounds = [("paid", 0), ("confirmed", 0), *((kind, 1) for kind in repeats)]
        told = [
            SimpleNamespace(t=10 * turn, client="listener", node="node", event=kind, seq=seq, id=seq, txid=seq)
            for turn, (kind, first) in enumerate(rounds)
            for seq in range(first, 10)
        ]
        ledger = SimpleNamespace(queue=[SimpleNamespace(id=seq) for seq in range(10)])
        record = SimpleNamespace(lines={"event": told}, ledger=ledger, unmined=defaultdict(list, {seq: [15] for seq in undone}), when=str)
        return all(ok for ok, _ in events(record))

    def test_a_payment_that_stands_comes_again_only_if_the_seven_newest_payouts_were_undone(self) -> None:
        self.assertTrue(self.passes(range(3, 10), "paid", "confirmed"))
        self.assertFalse(self.passes(range(4, 10), "paid", "confirmed"))
        self.assertFalse(self.passes(range(2, 9), "paid", "confirmed"))

    def test_it_is_confirmed_again_only_if_it_was_reported_as_paid_again(self) -> None:
        self.assertFalse(self.passes(range(3, 10), "confirmed"))

    def test_one_reorg_excuses_one_repeat(self) -> None:
        self.assertFalse(self.passes(range(3, 10), "paid", "paid"))


class FillingTheVault(unittest.TestCase):
    def left(self, boundary):
        """A set takes office after that many payments, and gets the baton a block later. Other recycles come whenever `fill` waits."""
        net, stage = SimpleNamespace(office=0, baton=0, coins=Counter()), MagicMock()

        def mine(**_):
            net.coins = Counter({epoch: count for epoch, count in net.coins.items() if epoch >= net.baton})
            net.baton = net.office
            net.office += stage.cluster.pay.call_count == boundary

        def until(_, condition):
            if not condition():
                net.baton = net.office
            if not condition():
                net.coins = Counter({net.baton: net.coins[net.baton]})
                net.baton = net.office = net.office + 1
            return condition()

        stage.mine, stage.office, stage.baton_epoch = mine, lambda: {"epoch": net.office, "script": net.office}, lambda: net.baton
        stage.cluster.pay.side_effect = lambda *outs: net.coins.update(script for _, script in outs)
        stage.cluster.get.return_value = {"script": ""}
        stage.ask = lambda _: {"addresses": [{"coins_worth_sweeping": net.coins.total()}]}
        with patch.object(upgrading, "until", until), patch("builtins.print"):
            upgrading.fill(stage)
        return sum(count for epoch, count in net.coins.items() if epoch < net.baton)

    def test_the_whole_vault_is_left_to_sweep_wherever_a_boundary_falls(self):
        self.assertEqual([self.left(boundary) for boundary in (None, 1, 2, 3, 4)], [upgrading.VAULT_UTXOS] * 5)


class TheList(unittest.TestCase):
    def test_the_judge_reads_every_promise(self):
        self.assertEqual([number for number, *_ in judge.promises()], list(range(1, 390)))

    def test_it_names_every_check_and_no_other(self):
        sources = "".join(file.read_text() for file in [*HERE.glob("*.py"), *HERE.glob("acts/*.py")])
        noted = set(re.findall(r'\.note\(\s*"(\w+)"', sources)) - {"harness"}
        self.assertEqual(NAMED, CHECKS.keys() | noted)

    def test_every_file_of_tests_that_it_names_exists(self):
        files = re.findall(r"`([\w/-]+\.rs)`", (HERE / "PROMISES.md").read_text())
        self.assertEqual([file for file in files if not (TOP / file).exists() and not (TOP / "crates" / file).exists()], [])

    def test_every_test_that_it_names_is_in_its_file(self):
        for names, file in re.findall(r"((?:`\w+`(?:, | and )?)+) in `([\w/-]+\.rs)`", (HERE / "PROMISES.md").read_text()):
            source = (TOP / file if file.startswith("testing/") else TOP / "crates" / file).read_text()
            self.assertEqual([name for name in re.findall(r"`(\w+)`", names) if f"fn {name}(" not in source], [], file)

    def test_every_check_of_a_record_has_a_planted_fault(self):
        self.assertEqual(CHECKS.keys() - {check for checks in plant.PLANTS.values() for check in checks}, set())

    def test_an_odd_and_an_even_seed_play_every_act(self):
        programmes = (PARTS[name].programme(Random(seed), seed) for seed in (0, 1) for lane in LANES for name in lane)
        self.assertEqual({act.__name__ for programme in programmes for act in programme}, set(acts.BY_NAME))


if __name__ == "__main__":
    unittest.main()
