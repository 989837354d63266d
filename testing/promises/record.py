"""A run's record and its two raw chains, and all that follows from them."""

import gzip
import json
import math
import re
from collections import defaultdict
from types import SimpleNamespace

import basalt_format
from cluster import is_saved
from encoding import key_of, unhex
from reader.blocks import Block
from replay import Elections, Ledger, Vault

NEVER = math.inf


class Record:
    def __init__(self, out):
        chains = json.loads((out / "chains.json").read_text())
        # The lines of the record, by their kind.
        self.lines = defaultdict(list)
        with gzip.open(out / "record.jsonl.gz", "rt") as lines:
            for line in map(json.loads, lines):
                if line["k"] != "call" or line["t"] < chains["t"]:
                    self.lines[line["k"]].append(SimpleNamespace(**line))
        self.genesis = json.loads((out / "genesis.json").read_text())
        self.openapi = json.loads((out / "openapi.json").read_text()) if (out / "openapi.json").exists() else None
        self.params = SimpleNamespace(**self.genesis["params"])
        # The name of the node that has each key.
        self.names = {key: name for line in self.lines["nodes"] for key, name in line.names.items()}
        self.hints, self.last_vault = chains["hints"], chains["vault"]
        self.blocks = [Block.decode(unhex(text)) for text in chains["larkspur"]]
        self.basalt = [basalt_format.read_block(text) for text in chains["basalt"]]
        self.read_acceptance_log(out / "acceptance.jsonl")
        self.derive()

    def read_acceptance_log(self, path):
        self.basalt_log = [SimpleNamespace(**json.loads(line)) for line in path.read_text().splitlines()]
        # Each transaction that entered the mempool with the time of that, and when a reorg took each out of the chain.
        self.accepted, self.unmined = [], defaultdict(list)
        for entry in self.basalt_log:
            if entry.event == "accepted":
                self.accepted.append((entry.ms / 1000, basalt_format.read_tx(entry.tx)))
            elif entry.event == "disconnected":
                for txid in entry.txids:
                    self.unmined[txid].append(entry.ms / 1000)

    def derive(self):
        """It runs again after a fault has been planted."""
        self.by_path = defaultdict(list)
        for call in self.lines["call"]:
            if call.status == 200:
                self.by_path[call.path].append(call)
        self.genesis_hash = unhex(self.replies("/status")[0].reply["genesis"])
        self.signed = {each.id: each for each in self.lines["signed"]}
        self.scripts = {each["epoch"]: each["script"] for each in self.told_sets()}
        self.epoch_of = {script: epoch for epoch, script in self.scripts.items()}
        self.offers = {call.reply["script"]: SimpleNamespace(**call.reply) for call in self.replies(".*/deposit-address")}
        batches = [call.reply for call in self.replies(".*/deposit-addresses.*")]
        self.offers |= {each["script"]: SimpleNamespace(**batch, **each) for batch in batches for each in batch["addresses"]}
        self.ledger = Ledger(self.genesis, self.params, self.blocks)
        self.elections = Elections(self.genesis, self.params, self.blocks)
        self.vault = Vault(self.basalt, self.epoch_of, self.scripts[0])
        self.collect_answers()

    def collect_answers(self):
        """Each answer about a request is (call, id, its status or None, whether it says saved)."""
        self.told = [
            (call, id, status, is_saved(status))
            for call in self.replies("/requests/lookup")
            for id, status in zip(call.body["ids"], call.reply)
        ]
        # An account's saved nonce speaks for the requests on both sides of it.
        self.answers, calls = list(self.told), self.replies(r"/accounts/\w+")
        self.accounts = {text: key_of(text) for text in {call.reply["key"] for call in calls}}
        for call in calls:
            account, nonce = self.accounts[call.reply["key"]], call.reply["saved"]["nonce"]
            for request_nonce in (nonce - 1, nonce):
                if request := self.ledger.by_nonce.get((account, request_nonce)):
                    self.answers.append((call, request.id, None, request_nonce < nonce))
        self.first_saved = {}
        for call, id, _, saved in self.answers:
            for who in (None, call.node, call.client) if saved else ():
                self.first_saved[who, id] = min(call.t, self.saved_at(id, who))

    def saved_at(self, id, who=None):
        """When the first answer arrived that called a request saved: any at all, or one from that node or to that client."""
        return self.first_saved.get((who, id), NEVER)

    def replies(self, pattern):
        """The calls that succeeded, and whose path matches."""
        return [call for path, calls in self.by_path.items() if re.fullmatch(pattern, path) for call in calls]

    def told_sets(self):
        return [each for call in self.replies("/committees.*") for each in call.reply["items"]]

    def faults(self, do):
        return [fault for fault in self.lines["fault"] if fault.do == do]

    def time_of(self, block):
        return (self.genesis["start_ms"] + block.slot * 1000 / self.genesis["speed"]) / 1000

    def when(self, time):
        act = [act for act in self.lines["act"] if act.t <= time][-1]
        return f"{time - act.t:.1f} s into {act.name}"
