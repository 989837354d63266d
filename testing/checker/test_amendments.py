"""The format and the rules of amendments, on the golden bytes and on a small made-up run."""

import json
import re
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace

from coincurve import PrivateKey

from amendments import amendments_in
from check import judge
from evidence import Evidence
from formats import deposits_in, elect
from promises.costs import fees_stay_within_the_limit, posted_prices_are_fair
from promises.layers import posts_new_rules
from reader import blocks
from reader.amendments import Amendment, Fees
from reader.basalt import Block, Input, Outpoint, Output, Transaction
from reader.encoding import Reader, account_name, le
from reader.op_returns import Commitment, memo_script
from reader.requests import Request
from reader.script import RETURN, push
from turnout import void_epochs

GOLDEN = Path(__file__).parents[1] / "golden/data"
KEYS = [PrivateKey.from_int(secret).public_key_xonly.format() for secret in range(1, 9)]
DEVICES, MEMBERS, STRANGER = KEYS[:4], KEYS[4:7], KEYS[7]
BOTH_LAYERS = DEVICES[:3] + MEMBERS[:2]
LIMIT, EPOCH, DELAY = 1_440_000, 10, 150


def golden(file, name):
    samples = re.findall(rf"(?m)^{name}\n((?: .*\n)+)", (GOLDEN / file).read_text())
    return [bytes.fromhex(sample) for sample in samples]


def approval(action):
    """The request with that action, no reference and a blank signature, and the bytes that are left unread."""
    reader = Reader(STRANGER + le(5, 8) + action + le(0, 4) + bytes(64))
    return Request.read(reader), reader.read()


class GoldenBytes(unittest.TestCase):
    def setUp(self):
        [self.action] = [each for each in golden("wire-chain.hex", "action") if each[0] == 8]

    def test_an_approval_of_fee_settings(self):
        request, unread = approval(self.action)
        self.assertEqual((request.kind, request.change, unread), ("approve", None, b""))
        self.assertEqual(request.amendment, Amendment(61, 62, 63, 64, Fees(fee_cap=65, daily_fee_limit=66, reserve_target=67)))

    def test_an_approval_of_new_rules(self):
        fees, rules = golden("wire-chain.hex", "amended")
        request, unread = approval(self.action.replace(fees, rules))
        self.assertEqual((request.amendment, unread), (Amendment(61, 62, 63, 64, 69), b""))

    def test_a_change_of_an_unknown_kind_or_cut_short_is_not_read(self):
        for data in self.action[1:15] + b"\2" + self.action[16:], self.action[1:30]:
            self.assertRaises(ValueError, Amendment.read, Reader(data))

    def test_a_commitment_that_posts_a_limit(self):
        [plain] = golden("basalt.hex", "commitment that names a skipped address")
        [posting] = golden("basalt.hex", "commitment that also posts a daily fee limit")
        self.assertIsNone(Commitment.parse(plain).daily_fee_limit)
        self.assertEqual(Commitment.parse(posting), Commitment.parse(plain)._replace(daily_fee_limit=800))
        self.assertEqual(Commitment.parse(posting).script(), posting)

    def test_a_commitment_that_posts_the_second_rules(self):
        [plain] = golden("basalt.hex", "commitment that names a skipped address")
        [posting] = golden("basalt.hex", "commitment that also posts the second rules")
        self.assertEqual(Commitment.parse(posting), Commitment.parse(plain)._replace(rules=2))
        self.assertEqual(Commitment.parse(posting).script(), posting)

    def test_a_block_with_an_annex(self):
        [body], [its_digest] = golden("wire-chain.hex", "body with an annex"), golden("wire-chain.hex", "digest of that body")
        block = blocks.Block.decode(bytes(124) + its_digest + bytes(64) + body)
        self.assertEqual((block.annex, block.intact, block.unread), (blocks.Annex(3, [(258, bytes([7, 8]))]), True, 0))

    def test_a_commitment_that_posts_later_rules(self):
        [plain] = golden("basalt.hex", "commitment that names a skipped address")
        [posting] = golden("basalt.hex", "commitment that also posts the third rules")
        self.assertEqual(Commitment.parse(posting), Commitment.parse(plain)._replace(rules=3))
        self.assertEqual(Commitment.parse(posting).script(), posting)


class MadeUpRun(unittest.TestCase):
    """Blocks are ten slots apart, and the members of every epoch weigh 5, 3 and 2."""

    def setUp(self):
        params = dict(epoch_blocks=EPOCH, block_seconds=10, winners_percent=100, min_rate_percent=75, committee_size=3)
        params |= dict(emergency_delay_blocks=4032, basalt_block_seconds=600, device_change_delay_seconds=DELAY)
        params |= dict(fee_cap=100_000, daily_fee_limit=LIMIT, reserve_target=10**8, account_fee=1_000)
        params |= dict(opening_price=5_000, opening_deposit_fee=1_000, max_tx_size=100_000, max_cluster_size=4_000)
        self.genesis = {
            "version": 4,
            "params": params,
            "federation": {"devices": [key.hex() for key in DEVICES], "threshold": 3, "emergency_threshold": 2},
            "committee": [{"key": key.hex(), "weight": weight} for key, weight in zip(MEMBERS, (5, 3, 2), strict=True)],
            "basalt": {"height": 0},
        }
        producers = [MEMBERS[index].hex() for index in (0, 0, 0, 0, 0, 1, 1, 1, 2, 2)]
        same = dict(basalt_height=0, holder=0, paid=0, ids=[], hash="00" * 32, produced_ms=0)
        self.blocks = [dict(height=at, slot=10 * at, producer=producers[at % EPOCH], others=[], **same) for at in range(1, 56)]

    def approve(self, height, keys=BOTH_LAYERS, limit=2 * LIMIT, cap=100_000, **terms):
        change = {"fees": {"fee_cap": cap, "daily_fee_limit": limit, "reserve_target": 7}}
        amends = dict(number=1, last_height=100, devices=3, weight_percent=50, change=change) | terms
        self.blocks[height - 1]["others"] += [{"kind": "approve", "account": account_name(key), "amends": amends} for key in keys]

    def in_force(self):
        return list(amendments_in(self.genesis, self.blocks).in_force)


class ThinElections(MadeUpRun):
    def test_one_that_few_blocks_decide_needs_a_higher_rate_under_version_4(self):
        self.genesis["params"] |= dict(epoch_blocks=2_880, winners_percent=50, committee_size=1)
        for rules, weight, void in (3, 1_100, []), (4, 1_100, [1]), (4, 1_140, []):
            producers = [MEMBERS[0 if at < weight else 1 + at % 2].hex() for at in range(2_880)]
            blocks = [self.blocks[0] | dict(slot=10 * at, producer=key, rules=rules) for at, key in enumerate(producers)]
            self.assertEqual(list(void_epochs(self.genesis, blocks, elect(self.genesis, blocks))), void)


class SecondRules(MadeUpRun):
    def test_the_first_payout_under_them_posts_them_and_no_other_does(self):
        self.approve(2, change={"rules": 2})
        amendments = amendments_in(self.genesis, self.blocks)
        for posting, wrong in ({12}, []), (set(), [12]), ({11, 12}, [11]), ({12, 13}, [13]):
            payouts = [Commitment(0, height, "", 0, 0, 0, rules=2 if height in posting else None) for height in (11, 12, 13)]
            self.assertEqual([each.height for each in amendments.misposted_rules(payouts)], wrong)

    def test_a_payout_posts_the_version_that_is_in_force_and_no_other(self):
        self.approve(2, change={"rules": 3})
        amendments = amendments_in(self.genesis, self.blocks)
        for posted, wrong in (3, []), (2, [12]), (None, [12]):
            payouts = [Commitment(0, 12, "", 0, 0, 0, rules=posted)]
            self.assertEqual([each.height for each in amendments.misposted_rules(payouts)], wrong)

    def test_new_rules_are_a_reason_only_for_the_first_payout_under_them(self):
        self.approve(2, change={"rules": 3})
        amendments = amendments_in(self.genesis, self.blocks)

        def payout(height, rules):
            outputs = Output(1, b""), Output(0, Commitment(0, height, "00" * 32, 0, 0, 0, rules=rules).script())
            return Transaction(2, (Input(Outpoint("11" * 32, 0), b"", 0),), outputs, 0)

        for before, height, rules, is_reason in (11, 12, 3, True), (10, 11, 3, False), (12, 13, 3, False), (11, 12, None, False):
            run = SimpleNamespace(amendments=amendments, transactions={"11" * 32: payout(before, None)})
            self.assertEqual(posts_new_rules(run, payout(height, rules)), is_reason)

    def test_they_give_a_sole_account_every_output_even_if_its_memo_is_wrapped(self):
        vault, memo, owner = b"vault", memo_script([(STRANGER, 9_000)]), account_name(STRANGER)
        for script in memo, RETURN + push(memo):
            outputs = [SimpleNamespace(sats=sats, script=to) for sats, to in [(8_000, vault), (2_000, vault), (0, script)]]
            tx, sets = SimpleNamespace(outputs=outputs), {vault: SimpleNamespace(epoch=0)}
            self.assertEqual(list(deposits_in(tx, sets, lambda _: 1)), [])
            self.assertEqual(list(deposits_in(tx, sets, lambda _: 2)), [(0, owner, 8_000), (1, owner, 2_000)])

    def test_only_the_fourth_share_an_output_that_is_short_of_its_memo(self):
        vault, memo = b"vault", memo_script([(STRANGER, 9_000), (MEMBERS[0], 3_000)])
        tx = SimpleNamespace(outputs=[SimpleNamespace(sats=8_001, script=vault), SimpleNamespace(sats=0, script=memo)])
        for rules, shares in (3, []), (4, [6_000, 2_000]):
            found = deposits_in(tx, {vault: SimpleNamespace(epoch=0)}, lambda _, rules=rules: rules)
            self.assertEqual([sats for *_, sats in found], shares)


class ComingIntoForce(MadeUpRun):
    def test_all_three_settings_hold_from_the_block_that_ends_the_delay(self):
        self.approve(2, cap=9)
        amendments = amendments_in(self.genesis, self.blocks)
        self.assertEqual(amendments.params_at(16), self.genesis["params"])
        self.assertEqual([amendments.params_at(17)[name] for name in Fees._fields], [9, 2 * LIMIT, 7])

    def test_only_from_version_4_on_new_rules_overtake_them(self):
        for version, rules in (6, {0: 3}), (7, {0: 4, 13: 5}):
            self.setUp()
            self.genesis["version"] = version
            self.approve(2)
            self.approve(3, number=2, change={"rules": 5})
            self.approve(14, number=3)
            amendments = amendments_in(self.genesis, self.blocks)
            self.assertEqual((list(amendments.in_force), amendments.rules), ([17], rules))

    def test_they_wait_for_an_epoch_if_the_delay_is_shorter(self):
        self.genesis["params"]["device_change_delay_seconds"] = 1
        self.approve(2)
        self.assertEqual(self.in_force(), [12])

    def test_it_needs_the_quorums_that_it_names_and_never_less_than_the_normal_ones(self):
        for keys, terms, heights in (
            (DEVICES, {}, []),
            (MEMBERS, {}, []),
            (DEVICES + MEMBERS[:1], {}, []),
            (DEVICES[:2] + MEMBERS + [STRANGER], {"devices": 2}, []),
            (BOTH_LAYERS, {"devices": 4}, []),
            (BOTH_LAYERS, {"weight_percent": 81}, []),
            (DEVICES + MEMBERS[:2], {"devices": 4, "weight_percent": 80}, [17]),
            (BOTH_LAYERS, {"number": 2}, []),
        ):
            with self.subTest(signers=len(keys), **terms):
                self.setUp()
                self.approve(2, keys, **terms)
                self.assertEqual(self.in_force(), heights)

    def test_approvals_add_up_for_one_amendment_to_its_last_height_or_the_next_voters(self):
        for height, limit, last_height, heights in (10, 5, 10, [25]), (10, 6, 10, []), (10, 5, 9, []), (11, 5, 100, []):
            with self.subTest(height=height, limit=limit, last_height=last_height):
                self.setUp()
                self.approve(2, DEVICES, limit=5, last_height=last_height)
                self.approve(height, MEMBERS, limit=limit, last_height=last_height)
                self.assertEqual(self.in_force(), heights)

    def test_only_the_members_of_the_last_election_count(self):
        for members, heights in (MEMBERS, []), ([STRANGER], [27]):
            self.setUp()
            for block in self.blocks[:EPOCH]:
                block["producer"] = STRANGER.hex()
            self.approve(12, DEVICES + members)
            self.assertEqual(self.in_force(), heights)

    def test_new_rules_wait_only_for_an_epoch_and_use_up_a_number(self):
        self.approve(2, change={"rules": 2})
        self.approve(13, number=2)
        self.assertEqual(self.in_force(), [28])


class PlantedFaults(MadeUpRun):
    def run_with(self, *payouts):
        """Each payout is (the block on which it relies, its fee, the limit that it posts), and has the next Basalt block."""
        script = elect(self.genesis, [])[0].script
        txs = [Transaction(2, (Input(Outpoint("11" * 32, 0), b"", 0),), (Output(10**10, script),), 0)]
        self.genesis["basalt"]["baton"] = f"{txs[0].txid}:0"
        for height, fee, posted in payouts:
            commitment = Commitment(0, height, "00" * 32, 0, 5_000, 1_000, daily_fee_limit=posted)
            outputs = Output(txs[-1].outputs[0].sats - fee, script), Output(0, commitment.script())
            txs.append(Transaction(2, (Input(Outpoint(txs[-1].txid, 0), b"", 0),), outputs, 0))
        out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (out / "genesis.json").write_text(json.dumps(self.genesis))
        (out / "larkspur-blocks.jsonl").write_text("".join(json.dumps(block) + "\n" for block in self.blocks))
        for name in "basalt-blocks.hex", "withdrawals.jsonl", "committees.jsonl", "acceptance.jsonl":
            (out / name).touch()
        run = Evidence(out)
        run.basalt = [Block(bytes(80), (tx,)) for tx in txs]
        return run

    def reasons(self, *payouts):
        return [reason for reason, _ in judge(fees_stay_within_the_limit, self.run_with(*payouts))[0]]

    def test_without_an_amendment_the_limit_is_that_of_genesis(self):
        most = LIMIT + LIMIT // 144
        self.assertEqual(judge(fees_stay_within_the_limit, self.run_with((20, most, None))), ([], f"at most {LIMIT} of {LIMIT} sat in use"))
        self.assertEqual(self.reasons((20, most + 1, None)), ["above the daily limit"])

    def test_an_amended_limit_starts_full_and_a_payout_over_it_is_found(self):
        for limit in 2 * LIMIT, LIMIT // 2:
            self.setUp()
            self.approve(2, limit=limit)
            before, most = (16, LIMIT, None), limit + limit // 144
            self.assertEqual(self.reasons(before, (17, most, limit), (18, limit // 144, None)), [])
            self.assertEqual(self.reasons(before, (17, most + 1, limit)), ["above the daily limit"])
            self.assertEqual(self.reasons(before, (17, most, limit), (18, limit // 144 + 1, None)), ["above the daily limit"])

    def test_under_version_4_an_amended_limit_takes_over_what_was_spent(self):
        for limit, carried in (2 * LIMIT, LIMIT), (LIMIT // 2, LIMIT // 2):
            self.setUp()
            self.genesis["version"] = 7
            self.approve(2, limit=limit)
            before, most = (16, LIMIT + LIMIT // 144, None), limit - carried + limit // 144
            self.assertEqual(self.reasons(before, (17, most, limit)), [])
            self.assertEqual(self.reasons(before, (17, most + 4, limit)), ["above the daily limit"])

    def test_a_posted_limit_that_no_amendment_allows_is_found_and_raises_nothing(self):
        broken = ["a posted limit is not in force", "above the daily limit"]
        self.assertEqual(self.reasons((20, 2 * LIMIT, 2 * LIMIT)), broken)
        self.approve(2)
        self.assertEqual(self.reasons((16, 2 * LIMIT, 2 * LIMIT)), broken)
        self.assertEqual(self.reasons((17, 3 * LIMIT, 3 * LIMIT)), broken)

    def test_a_new_limit_is_posted_exactly_once(self):
        self.approve(2)
        self.assertEqual(self.reasons((17, 1, None)), ["a new limit is not posted"])
        full = (17, 2 * LIMIT, 2 * LIMIT)
        self.assertEqual(self.reasons(full, full), ["a limit is posted again", "above the daily limit"])

    def test_an_amendment_that_keeps_the_limit_does_not_refill_it(self):
        for limit in LIMIT, LIMIT + 1:
            self.setUp()
            self.approve(2, limit=limit, cap=9)
            self.assertEqual(self.reasons((16, LIMIT, None), (17, LIMIT, None)), ["above the daily limit"])

    def test_the_cap_allows_no_price_below_the_market(self):
        self.approve(2, limit=LIMIT, cap=5_000)
        for height, reasons in (16, ["an unfair price"]), (17, ["an unfair price"]):
            run = self.run_with((height, 500, None))
            run.accepted_ms = {run.mined_payouts[0].tx.txid: 0}
            run.acceptance = [{"event": "market_rate", "ms": 0, "sat_per_vb": 50}]
            self.assertEqual([reason for reason, _ in judge(posted_prices_are_fair, run)[0]], reasons)


if __name__ == "__main__":
    unittest.main()
