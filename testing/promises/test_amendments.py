"""The judge follows amendments in a small made-up record, and finds the faults that are planted in it."""

import re
import unittest
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import plant
from amendments import DailyLimits
from checks import outcome
from judge import promises
from reader.amendments import Amendment, Fees
from reader.encoding import Reader, le
from reader.op_returns import Commitment
from reader.requests import Request
from replay import Elections, Vault

DEVICES, MEMBER, STRANGER = [f"{seat:064x}" for seat in range(15)], "aa" * 32, "bb" * 32
BOTH_LAYERS = [*DEVICES[:11], MEMBER]
VAULT = "5120" + "cc" * 32
LIMIT, IN_FORCE = 1_440_000, 17
# Payouts may spend half of a limit, and sweeps the other half.
HALF = LIMIT // 2
PARAMS = SimpleNamespace(
    epoch_blocks=10,
    block_seconds=10,
    winners_percent=100,
    min_rate_percent=75,
    emergency_delay_blocks=4032,
    basalt_block_seconds=600,
    device_change_delay_seconds=150,
    daily_fee_limit=LIMIT,
)


def approval(key, limit):
    action = b"\x08" + le(1, 4) + le(100, 8) + bytes([11, 50, 0]) + le(100_000, 8) + le(limit, 8) + le(10**8, 8) + le(0, 4)
    return Request.read(Reader(bytes.fromhex(key) + le(0, 8) + action + le(0, 4) + bytes(64)))


def record_of(payouts, limit=2 * LIMIT, approvers=None, version=4):
    """Each payout is (the block on which it relies, its fee, the limit that it posts). `approvers` are by the height that records them."""
    approvers = {2: BOTH_LAYERS} if approvers is None else approvers
    blocks = [SimpleNamespace(height=at, slot=10 * at, producer=MEMBER, orphans=[], annex=None, basalt_height=0) for at in range(1, 36)]
    for block in blocks:
        block.withdrawals = block.fees_due = 0
        block.requests = [approval(key, limit) for key in approvers.get(block.height, [])]
    genesis = {"version": version, "committee": [{"key": MEMBER, "weight": 10}], "federation": {"devices": DEVICES}}
    txs = [SimpleNamespace(txid="0", ins=[], outs=[(10**10, VAULT)])]
    for height, fee, posted in payouts:
        commitment = Commitment(0, height, "00" * 32, 0, 5_000, 1_000, daily_fee_limit=posted)
        outs = [(txs[-1].outs[0][0] - fee, VAULT), (0, commitment.script().hex())]
        txs.append(SimpleNamespace(txid=str(len(txs)), ins=[(txs[-1].txid, 0)], outs=outs))
    vault = Vault([[tx] for tx in txs], {VAULT: 0}, VAULT)
    elections, ledger = Elections(genesis, PARAMS, blocks), SimpleNamespace(queue=[])
    return SimpleNamespace(lines=defaultdict(list), elections=elections, vault=vault, blocks=blocks, ledger=ledger)


def broken(*arguments, **options):
    record = record_of(*arguments, **options)
    return [name for name in ("posted_limits", "fee_limit") if outcome(record, name)[1]]


class ComingIntoForce(unittest.TestCase):
    FEES = Amendment(1, 100, 11, 50, Fees(1, 2, 3))

    def heights(self, *approved, slots_a_block=10):
        """Where limits came into force. Each of `approved` is a height, an amendment and its approvers. The members weigh 5, 3 and 2."""
        limits, voters = DailyLimits(PARAMS), SimpleNamespace(epoch=0, devices=DEVICES, members=[("a", 5), ("b", 3), ("c", 2)])
        for height in range(1, 50):
            requests = [SimpleNamespace(account=key, amendment=each) for at, each, keys in approved if at == height for key in keys]
            limits.apply(SimpleNamespace(height=height, slot=slots_a_block * height, requests=requests), voters)
        return list(limits.since)[1:]

    def test_it_needs_the_quorums_number_and_height_that_it_names(self):
        for devices, members, terms, heights in (
            (11, "ab", {}, [IN_FORCE]),
            (11, "a", {}, []),
            (10, "abc", {"devices": 10}, []),
            (12, "abc", {"devices": 13}, []),
            (13, "ab", {"devices": 13, "weight_percent": 80, "last_height": 2}, [IN_FORCE]),
            (15, "ab", {"weight_percent": 81}, []),
            (15, "abc", {"last_height": 1}, []),
            (15, "abc", {"number": 2}, []),
        ):
            with self.subTest(seats=devices, members=members, terms=terms):
                self.assertEqual(self.heights((2, self.FEES._replace(**terms), [*DEVICES[:devices], *members])), heights)

    def test_fees_wait_for_an_epoch_too_and_rules_only_for_that(self):
        everyone = [*DEVICES, *"abc"]
        self.assertEqual(self.heights((2, self.FEES, everyone), slots_a_block=100), [12])
        self.assertEqual(self.heights((2, self.FEES._replace(change=2), everyone), (13, self.FEES._replace(number=2), everyone)), [28])

    def test_only_from_version_4_on_new_rules_overtake_fee_settings(self):
        voters = SimpleNamespace(epoch=0, devices=DEVICES, members=[("a", 1)])
        approved = {2: self.FEES, 3: self.FEES._replace(number=2, change=5), 14: self.FEES._replace(number=3)}
        for rules, amended, valid in (3, {}, {2}), (4, {13: 5}, {2, 3}):
            limits = DailyLimits(PARAMS, rules)
            for height in range(1, 50):
                requests = [SimpleNamespace(account=key, amendment=approved.get(height)) for key in [*DEVICES, "a"]]
                limits.apply(SimpleNamespace(height=height, slot=10 * height, requests=requests), voters)
            self.assertEqual((list(limits.amended), limits.amended_rules), ([IN_FORCE], amended))
            self.assertEqual({height for height, _, is_valid in limits.recorded if is_valid}, valid)


class AmendedLimits(unittest.TestCase):
    def test_without_an_amendment_the_limit_is_that_of_genesis(self):
        record = record_of([(20, HALF, None)], approvers={})
        self.assertEqual((outcome(record, "fee_limit"), outcome(record, "posted_limits")), ((1, []), (0, [])))
        self.assertEqual(broken([(20, HALF + 1, None)], approvers={}), ["fee_limit"])

    def test_an_amended_limit_starts_full_and_a_payout_over_it_is_found(self):
        for limit in 2 * LIMIT, LIMIT // 2:
            before, full = (IN_FORCE - 1, HALF, None), (IN_FORCE, limit // 2, limit)
            self.assertEqual(outcome(record_of([before, full], limit), "posted_limits"), (1, []))
            self.assertEqual(broken([before, full, (20, limit // 2 // 144, None)], limit), [])
            self.assertEqual(broken([before, (IN_FORCE, limit // 2 + 1, limit)], limit), ["fee_limit"])
            self.assertEqual(broken([before, full, (20, limit // 2 // 144 + 1, None)], limit), ["fee_limit"])

    def test_under_version_4_an_amended_limit_takes_over_what_was_spent(self):
        before = (IN_FORCE - 1, HALF, None)
        for limit, left in (2 * LIMIT, HALF + HALF // 144), (LIMIT // 2, HALF // 2 - (HALF - HALF // 144) // 2):
            self.assertEqual(broken([before, (IN_FORCE, left, limit)], limit, version=7), [])
            self.assertEqual(broken([before, (IN_FORCE, left + 1, limit)], limit, version=7), ["fee_limit"])

    def test_a_posted_limit_that_no_amendment_allows_is_found_and_raises_nothing(self):
        for approvers in {}, {2: DEVICES + [STRANGER]}, {2: BOTH_LAYERS[1:]}, {10: DEVICES, 11: [MEMBER]}:
            self.assertEqual(broken([(35, 2 * HALF, 2 * LIMIT)], approvers=approvers), ["posted_limits", "fee_limit"])
        self.assertEqual(broken([(IN_FORCE - 1, 2 * HALF, 2 * LIMIT)]), ["posted_limits", "fee_limit"])
        self.assertEqual(broken([(IN_FORCE, 3 * HALF, 3 * LIMIT)]), ["posted_limits", "fee_limit"])

    def test_a_new_limit_is_posted_exactly_once(self):
        self.assertEqual(broken([(IN_FORCE, 1, None)]), ["posted_limits"])
        self.assertEqual(broken(2 * [(IN_FORCE, 2 * HALF, 2 * LIMIT)]), ["posted_limits", "fee_limit"])

    def test_the_fault_that_is_planted_in_real_records_is_found(self):
        record = record_of([(20, 1, None)], approvers={})
        plant.a_payout_posts_a_limit_that_nobody_approved(record)
        self.assertEqual(plant.breaches(record, "posted_limits"), 1)


class TheList(unittest.TestCase):
    def test_the_judge_reads_every_promise(self):
        written = re.findall(r"(?m)^\d+\. ", (Path(__file__).parent / "PROMISES.md").read_text())
        self.assertEqual([number for number, *_ in promises()], list(range(1, len(written) + 1)))

    def test_a_promise_names_the_check_of_posted_limits(self):
        self.assertIn("posted_limits", [name for *_, names in promises() for name in names])


if __name__ == "__main__":
    unittest.main()
