"""What a run left behind: the two chains, and what clients sent and were told. No verdict of the run's is read."""

import json
import math
from collections import Counter
from functools import cached_property
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import basalt
import formats
from amendments import Amendments, KeptLimit, amendments_in
from devices import with_devices
from fees import fees_by_block
from reader.basalt import Block, Outpoint, Output, Transaction
from reader.encoding import Reader
from reader.op_returns import Commitment

CONNECTOR = 330
# The most that a set has.
CONNECTORS = 10
FORWARDING_SETS = 7
# How long a node may take to read a block of Basalt.
READING_MS = 2_000


class Withdrawal(NamedTuple):
    id: str
    height: int
    output: Output


class Payout(NamedTuple):
    """A spend of a true baton. Its payments should be the withdrawals from `start` on."""

    tx: Transaction
    start: int
    payments: dict  # By output index.

    @property
    def end(self):
        return self.start + len(self.payments)


SMALLEST_COIN = 330
# Blocks from a clock that is further ahead are refused, so they are not in the final chain.
MOST_ACCEPTED_SKEW_MS = 60_000


def lines(*paths):
    """The records of the first file that exists. A last line that a crash cut short is left out."""
    for path in paths:
        if path.exists():
            return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    return None


class Evidence:
    """The fields are the files as read, and everything else is derived from them when first needed."""

    def __init__(self, directory, halted=False):
        at = Path(directory)
        genesis = at / "genesis.json" if (at / "genesis.json").exists() else at / "cluster/genesis.json"
        self.halted = halted
        self.genesis = json.loads(genesis.read_text())
        self.basalt = [Block.decode(bytes.fromhex(line)) for line in (at / "basalt-blocks.hex").read_text().split()]
        self.larkspur = lines(at / "larkspur-blocks.jsonl")
        self.withdrawals = lines(at / "withdrawals.jsonl")
        self.deposits = lines(at / "deposits.jsonl") or []
        self.committees = lines(at / "committees.jsonl")
        self.acceptance = lines(at / "acceptance.jsonl", at / "cluster/basalt/acceptance.jsonl")
        self.history = lines(at / "history.jsonl") or []
        scenario = json.loads((at / "scenario.json").read_text()) if (at / "scenario.json").exists() else {}
        self.estimate_spread = scenario.get("estimate_spread", 0)
        self.from_release = scenario.get("from_release", False)
        hostile = {node for line in self.history if line.get("do") == "compromise" for node in line["processes"]}
        # The probe outlives the nodes, and another cluster may take over their ports at once.
        stop_ms = next((line["ms"] for line in self.history if line["type"] == "stop"), math.inf)
        probe = lines(at / "probe.jsonl") or []
        self.probe = [line for line in probe if line.get("node") not in hostile and line["ms"] <= stop_ms]
        for name in ("larkspur", "withdrawals", "committees", "acceptance"):
            if getattr(self, name) is None:
                raise FileNotFoundError(f"{at} has no record of {name}")
        self.end_ms = self.time_of_the_cut()

    def time_of_the_cut(self):
        """When the nodes ran past the final chain. The lab goes on to read their books, and only then writes `end`."""
        end = next((line["ms"] for line in self.recorded("end") if line["finished"]), math.inf)
        if end == math.inf or not self.larkspur:
            return end
        beyond = (line["ms"] for line in self.recorded("status") if line["tip"] > len(self.larkspur))
        # An earlier tip can only have been on a fork that lost.
        return min([end, *(ms for ms in beyond if ms > self.larkspur[-1]["produced_ms"])])

    def logged(self, event):
        return [line for line in self.acceptance if line["event"] == event]

    def recorded(self, kind):
        return [line for line in self.history + self.probe if line["type"] == kind]

    def basalt_tip(self, ms):
        """The greatest height that Basalt had reached by then."""
        return max((line["height"] for line in self.connected if line["ms"] <= ms), default=0)

    @cached_property
    def connected(self):
        return self.logged("connected")

    @cached_property
    def made_ms(self):
        """When each Larkspur block was made. A producer whose clock is a little ahead makes its blocks before their slots begin."""
        skews, times = [line for line in self.recorded("fault") if line["do"] == "skew_clock"], []
        keys = {f"producer:{number}": key for number, key in enumerate(self.genesis["advertised"])}
        for block in self.larkspur:
            ms, own = block["produced_ms"], [line for line in skews if keys.get(line["who"]) == block.get("producer", "")]
            for skew, until in zip(own, [line["ms"] for line in own[1:]] + [math.inf]):
                early = max(skew["ms"], block["produced_ms"] - skew["millis"])
                if skew["millis"] <= MOST_ACCEPTED_SKEW_MS and early < until:
                    ms = min(ms, early)
            times.append(max([ms, *times[-1:]]))
        return times

    def larkspur_hash(self, height):
        if not 0 <= height <= len(self.larkspur):
            return None
        return self.larkspur[height - 1]["hash"] if height else self.larkspur[0]["parent"]

    @cached_property
    def asked(self):
        """The output that each request wants, by id. Where a client's own record of it exists, that is what counts."""
        requests = self.withdrawals + self.recorded("request") + self.recorded("retry")
        return {line["id"]: Output(line["sats"], bytes.fromhex(line["script"])) for line in requests}

    @cached_property
    def queue(self):
        """The recorded order."""
        by_event = {line["event"]: line["id"] for line in self.withdrawals if "event" in line}
        return [
            Withdrawal(id, block["height"], self.asked[id])
            for block in self.larkspur
            for id in (block["ids"] if "ids" in block else [by_event[event] for event in block["withdrawals"]])
        ]

    @cached_property
    def heights(self):
        """The block that records each request of any kind, by id."""
        others = {request["id"]: block["height"] for block in self.larkspur for request in block["others"]}
        return others | {withdrawal.id: withdrawal.height for withdrawal in self.queue}

    @cached_property
    def fees(self):
        """What each recorded request must have paid, by id."""
        return {id: fee for _, fees in fees_by_block(self) for id, fee in fees.items()}

    @cached_property
    def signer_sets(self):
        """By the script of the address that each must have."""
        return {each.script: each for each in with_devices(self.genesis, self.larkspur, formats.elect(self.genesis, self.larkspur))}

    @cached_property
    def amendments(self) -> Amendments:
        return amendments_in(self.genesis, self.larkspur)

    @cached_property
    def kept_limits(self) -> dict[str, KeptLimit]:
        """The daily fee limit of each mined payout that has a commitment, by txid."""
        commitments = {payout.tx.txid: commitment for payout in self.mined_payouts if (commitment := Commitment.of(payout.tx))}
        return dict(zip(commitments, self.amendments.kept_limits(commitments.values())))

    @cached_property
    def third_rules_after(self) -> float:
        """The Basalt height after which deposits are read by version 3 of the rules."""
        posts = (self.mined_at[each.tx.txid] for each in self.mined_payouts if (said := Commitment.of(each.tx)) and (said.rules or 0) >= 3)
        return 0 if self.genesis["version"] >= 6 else next(posts, float("inf"))

    @cached_property
    def rules_posted_at(self) -> list[tuple[int, int]]:
        """The Basalt height of each payout that posts new rules, and their version."""
        return [(self.mined_at[each.tx.txid], said.rules) for each in self.mined_payouts if (said := Commitment.of(each.tx)) and said.rules]

    @cached_property
    def highest_rate(self) -> float:
        """In sat/vB, a rate that no signer's band has passed. Estimates outrun a cheap market while blocks are crowded."""
        return max([1_000, *(2 * line["sat_per_vb"] for line in self.logged("market_rate"))])

    @cached_property
    def first_deadline(self):
        """Until Basalt is this high, there is no emergency, and nothing is paid before it is saved."""
        return min(signers.deadline for signers in self.signer_sets.values())

    @cached_property
    def replayed(self):
        return basalt.replay(self.basalt)

    @cached_property
    def mature_at(self) -> dict[str, int]:
        return basalt.mature_heights(self.basalt)

    @cached_property
    def mined_at(self):
        return {tx.txid: height for height, block in enumerate(self.basalt) for tx in block.transactions}

    @cached_property
    def undone(self):
        """The Basalt heights that once had another block, so that the final chain does not show what a node saw there."""
        return {line["height"] for line in self.logged("disconnected")}

    def undone_since(self, sent_ms):
        """The blocks that reorgs removed, and that a node may still have held when it was asked at that time."""
        return [line for line in self.disconnected if line["ms"] >= sent_ms - READING_MS]

    @cached_property
    def disconnected(self):
        return self.logged("disconnected")

    @cached_property
    def deep_reorgs(self):
        """When each reorg replaced a block with six confirmations, and the lowest height that it replaced."""
        tips = (line for line in self.acceptance if line["event"] in ("connected", "disconnected"))
        runs = (list(each) for event, each in groupby(tips, lambda line: line["event"]) if event == "disconnected")
        return {each[0]["ms"]: each[-1]["height"] for each in runs if len(each) >= 6}

    @cached_property
    def rewound_at(self):
        """The height of the last block that undoes credits, or zero."""
        return max((block["height"] for block in self.larkspur if block.get("undone")), default=0)

    def credited_by(self, height):
        """Each account's standing credits up to a block, and the most that they ever came to, which is what it has been given."""
        standing, given = Counter(), Counter()
        for block in self.larkspur[:height]:
            for sign, field in (-1, "undone"), (1, "credits"):
                for credit in block.get(field, []):
                    account = credit["account"]
                    standing[account] += sign * credit["amount"]
                    given[account] = max(given[account], standing[account])
        return standing, given

    @cached_property
    def advances(self):
        standing, given = self.credited_by(len(self.larkspur))
        return given - standing

    @cached_property
    def accepted_ms(self):
        return {line["txid"]: line["ms"] for line in reversed(self.logged("accepted"))}

    @cached_property
    def transactions(self):
        """All that Basalt ever took, parents first: the mined ones, then those that were replaced, undone or left."""
        known, beyond = {tx.txid: tx for block in self.basalt for tx in block.transactions}, set()
        for line in self.logged("accepted"):
            if line["txid"] not in known:
                tx = Transaction.read(Reader(bytes.fromhex(line["tx"])))
                is_beyond = self.is_beyond_the_record(tx) or any(each.spends.txid in beyond for each in tx.inputs)
                if line["ms"] > self.end_ms and is_beyond and self.stays_in_the_vault(tx):
                    beyond.add(tx.txid)
                else:
                    known[tx.txid] = tx
        return known

    def is_beyond_the_record(self, tx):
        """Whether it relies on a block after the next election's close. The record cannot show who has won that."""
        commitment = Commitment.of(tx)
        return commitment and commitment.height >= (self.last_closed + 1) * self.genesis["params"]["epoch_blocks"]

    def stays_in_the_vault(self, tx):
        """Whether it pays only addresses that were elected, or that nodes reported for an election which the record lacks."""
        scripts = {*self.signer_sets, *(bytes.fromhex(line["script"]) for line in self.late_committees)}
        return all(output.script in scripts or output.sats == 0 for output in tx.outputs)

    @cached_property
    def late_committees(self):
        """What nodes reported after the end about elections that the record lacks."""
        reports = (line for line in self.recorded("committees") if line["ms"] > self.end_ms)
        return [line for report in reports for line in report["committees"] if line["epoch"] > self.last_closed]

    @property
    def last_closed(self):
        """The epoch of the last election that the record has in full."""
        return len(self.larkspur) // self.genesis["params"]["epoch_blocks"]

    def coin(self, outpoint):
        tx = self.transactions.get(outpoint.txid)
        return tx.outputs[outpoint.vout] if tx and outpoint.vout < len(tx.outputs) else None

    def owner(self, outpoint):
        coin = self.coin(outpoint)
        return self.signer_sets.get(coin.script) if coin else None

    def signers_of(self, tx, each):
        """The set that must sign one input of a spend from the vault. A payment in a joint forward names its own in its sequence."""
        named = (signers for signers in self.signer_sets.values() if each.sequence == 2**31 + signers.epoch)
        return self.owner(each.spends) or next(named, None) or next(filter(None, (self.owner(other.spends) for other in tx.inputs)))

    def miners_fee(self, tx):
        return sum(coin.sats for each in tx.inputs if (coin := self.coin(each.spends))) - sum(output.sats for output in tx.outputs)

    @cached_property
    def vault_spends(self):
        return [tx for tx in self.transactions.values() if any(self.owner(each.spends) for each in tx.inputs)]

    @cached_property
    def forwards(self):
        """By txid, the spends from the vault that are no payouts and have inputs from outside it."""
        return {tx.txid: tx for tx in self.vault_spends if tx.txid not in self.payouts and not all(self.owner(each.spends) for each in tx.inputs)}

    @cached_property
    def vault_coins(self):
        """Each mined output that is large enough for the books, with the heights at which it was made and spent."""
        mined = [(height, tx) for height, block in enumerate(self.basalt) for tx in block.transactions]
        spent = {each.spends: height for height, tx in mined for each in tx.inputs}
        return {
            coin: (height, spent.get(coin, math.inf))
            for height, tx in mined
            for coin, output in zip(tx.coins(), tx.outputs)
            if output.script in self.signer_sets and output.sats >= SMALLEST_COIN
        }

    @cached_property
    def first_baton(self):
        return Outpoint.parse(self.genesis["basalt"]["baton"])

    @cached_property
    def first_connectors(self):
        """The connectors that the founders have paid for, if they have."""
        count = CONNECTORS if self.genesis["version"] >= 7 else 4 if self.genesis["version"] == 6 else 1
        after = (self.first_baton._replace(vout=self.first_baton.vout + 1 + number) for number in range(count))
        return [each for each in after if self.owner(each) and self.coin(each).sats == CONNECTOR]

    @cached_property
    def payouts(self):
        """The whole tree of the baton's descent, by txid. Places are counted, not read from the commitments."""
        paid_before, payouts = {self.first_baton: 0}, {}
        for tx in self.transactions.values():
            start = paid_before.get(tx.inputs[0].spends)
            if start is not None:
                payouts[tx.txid] = Payout(tx, start, self.payments(tx, start))
                paid_before[Outpoint(tx.txid, 0)] = payouts[tx.txid].end
        return payouts

    def payments(self, tx, start=0):
        """The outputs that leave the vault. One to the vault is the baton, a fee output or a connector, unless a withdrawal asked for just that."""
        payments = {}
        for vout, output in enumerate(tx.outputs):
            due = self.queue[start + len(payments) : start + len(payments) + 1]
            asked_for = vout > 1 and due and due[0].output == output
            is_data = output.script[:1] == b"\x6a" and output.sats == 0
            if asked_for or not (is_data or output.script in self.signer_sets):
                payments[vout] = output
        return payments

    @cached_property
    def fee_outputs(self):
        return {coin: sats for coin, sats in self.beside_batons.items() if sats != CONNECTOR}

    @cached_property
    def for_consolidations(self) -> set[Outpoint]:
        """The fee outputs that a payout sends to the address of its own baton, if an earlier one has posted version 3 of the rules."""
        if self.genesis.get("extensions", {}).get("no_consolidation"):
            return set()
        batons = {self.first_baton} if self.genesis["version"] >= 6 else set()
        allowed = set()
        for txid, payout in self.payouts.items():
            if payout.tx.inputs[0].spends in batons:
                allowed.add(txid)
            if txid in allowed or ((said := Commitment.of(payout.tx)) and (said.rules or 0) >= 3):
                batons.add(Outpoint(txid, 0))
        return {coin for coin in self.fee_outputs if coin.txid in allowed and self.owner(coin) is self.owner(coin._replace(vout=0))}

    def is_consolidation(self, tx: Transaction) -> bool:
        """Whether it spends such a fee output first, and has one output, at the same address."""
        first = tx.inputs[0].spends
        return first in self.for_consolidations and [each.script for each in tx.outputs] == [self.coin(first).script]

    @cached_property
    def beside_batons(self):
        """What payouts send to the vault beside the baton, in satoshis by outpoint: fee outputs and connectors."""
        return {
            Outpoint(txid, vout): output.sats
            for txid, payout in self.payouts.items()
            for vout, output in enumerate(payout.tx.outputs)
            if vout > 0 and vout not in payout.payments and output.script in self.signer_sets
        }

    def with_connectors(self, height):
        """The scripts of the addresses that have a connector at a Basalt height: the newest that were given one."""
        given = (coin for coin, sats in self.beside_batons.items() if sats == CONNECTOR and self.mined_at.get(coin.txid, math.inf) <= height)
        epochs = {self.coin(coin).script: self.owner(coin).epoch for coin in [*self.first_connectors, *given]}
        counted = sorted(epoch for script, epoch in epochs.items() if script not in self.lapsed)
        return {script for script, epoch in epochs.items() if sum(later > epoch for later in counted) < FORWARDING_SETS}

    @cached_property
    def lapsed(self):
        """The scripts of the addresses that a handover has listed as lapsed."""
        commitments = filter(None, (Commitment.of(payout.tx) for payout in self.mined_payouts))
        return {script for commitment in commitments for script, has_lapsed in commitment.skipped() if has_lapsed}

    @cached_property
    def mined_payouts(self):
        return [payout for txid, payout in self.payouts.items() if txid in self.mined_at]

    @cached_property
    def commitments(self):
        """For each Basalt height, the commitment of the newest baton. The first baton's is made up from genesis."""
        params, commitments = self.genesis["params"], []
        commitment = Commitment(0, 0, "", 0, params["opening_price"], params["opening_deposit_fee"])
        for block in self.basalt:
            for tx in block.transactions:
                commitment = (tx.txid in self.payouts and Commitment.of(tx)) or commitment
            commitments.append(commitment)
        return commitments

    @cached_property
    def paid_by(self):
        """For each place in the queue that is paid, the transaction that pays it."""
        return [payout.tx for payout in self.mined_payouts for _ in payout.payments]

    @cached_property
    def baton(self):
        return Outpoint(self.mined_payouts[-1].tx.txid, 0) if self.mined_payouts else self.first_baton
