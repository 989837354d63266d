#!/usr/bin/env python3
"""A client that questions many nodes while they fail, and writes down every answer for check.py.

It uses the public API alone, so the nodes can be anywhere. All times are from this machine's clock. It runs until
--seconds have passed or it gets SIGINT or SIGTERM, and appends to DIR/probe.jsonl.
"""

import argparse
import json
import random
import signal
import threading
import time
from pathlib import Path

from coincurve import PrivateKey

from amending import MAX_FEE, MOST_SATS, Amender, signed
from client import NoAnswer, Refused, Server, now_ms, summary
from reader.encoding import account_name, secret_in
from reader.requests import withdrawal_id
from roaming import Roamer, follow

# The first answer of a node that is coming back is the likeliest to be wrong, so one that is away is asked more often.
POLL_S, POLL_WHILE_AWAY_S = 0.25, 0.02
# One process cannot ask a thousand nodes at that rate.
SELDOM = 20
RESEND_S = 2
AFFORDED_REQUESTS = 100_000
ROAMERS, FOLLOWERS, AMENDERS = 4, 3, 6


class Probe:
    def __init__(self, record, until_height):
        self.record, self.lock, self.stop = record, threading.Lock(), threading.Event()
        self.saved = {}  # The id at each place that any node has called saved.
        self.unsaved = {}  # The probe's own requests, by id, until then.
        self.account = self.genesis = None
        self.nonce = self.balance = 0  # The next one, and the least that can be left once all before it are recorded.
        self.max_fee, self.heights = MAX_FEE, {}
        self.height, self.until_height = 0, until_height
        self.pruning = set()  # The names of the nodes that may answer `pruned`.

    def write(self, kind, **fields):
        with self.lock:
            self.record.write(json.dumps({"ms": now_ms(), "type": kind, **fields}) + "\n")

    def watch(self, node, slowness=1):
        questions = [self.ask_lookup, self.ask_status, self.ask_queue, self.ask_status] * 2
        questions += [self.ask_account, self.ask_vault, self.ask_committees]
        away = None
        self.stop.wait(random.uniform(0, (slowness - 1) * POLL_S))
        while not self.stop.wait(slowness * (POLL_WHILE_AWAY_S if away else POLL_S)):
            sent_ms, question = now_ms(), random.choice(questions)
            try:
                kind, fields = question(node)
            except NoAnswer as error:
                away = {"sent_ms": sent_ms, "why": str(error)}
                continue
            except Refused as error:
                kind, fields = "refusal", {"question": question.__name__, "code": str(error)}
            self.write(kind, node=node.name, sent_ms=sent_ms, **fields)
            # A status is given in any sync state, so it does not show that the node is back.
            if away and fields.get("sync_state", "ready") == "ready":
                self.write("silence", node=node.name, **away)
                away = None

    def ask_status(self, node):
        status = node.call("/v1/status")
        self.height = max(self.height, status["tip"]["height"])
        return "status", {
            "sync_state": status["sync_state"],
            "tip": status["tip"]["height"],
            "sealed": [status["sealed"]["height"], status["sealed"]["hash"]],
            "basalt_height": status["basalt_height"],
            "stops_signing": [alarm["name"] for alarm in status["alarms"] if alarm["stops_signing"]],
            **status["withdrawals"],
        }

    def ask_lookup(self, node):
        """About the newest that are saved, which a stale node lacks first, and some from any time."""
        with self.lock:
            saved = list(self.saved.values())
            ids = saved[-2:] + random.sample(saved, min(3, len(saved))) + list(self.unsaved)[:3]
        try:
            answers = zip(ids, node.call("/v1/requests/lookup", {"ids": ids}))
        except Refused as error:
            if str(error) != "pruned" or node.name not in self.pruning:
                raise
            answers = self.ask_what_is_kept(node, ids)
        return self.note([answer or {"id": id, "state": "not_found"} for id, answer in answers])

    def ask_what_is_kept(self, node, ids):
        """A node that prunes is excused only for the requests of the blocks that it says it has given up."""
        answers = node.call("/v1/requests/lookup", {"ids": ids, "even_if_pruned": True})
        status, epoch_blocks = node.call("/v1/status"), node.call("/v1/genesis")["params"]["epoch_blocks"]
        height = status.get("pruned", {"height": 0})["height"]
        # It keeps an epoch's blocks at least, unless it has just joined by the snapshot at an epoch's end.
        if not 0 < height <= status["sealed"]["height"] - (epoch_blocks if height % epoch_blocks else 1):
            self.write("refusal", node=node.name, question="ask_lookup", code=f"pruned, up to block {height}")
        self.write("pruned", node=node.name, height=height)
        return [(id, answer) for id, answer in zip(ids, answers) if answer or self.heights.get(id, height + 1) > height]

    def ask_queue(self, node):
        saved = node.call("/v1/status")["withdrawals"]["saved"]
        return self.note(node.call(f"/v1/withdrawals?from={max(0, saved - 2)}&limit=4")["items"])

    def note(self, answers):
        noted = [summary(answer) for answer in answers]
        with self.lock:
            self.heights |= {it["id"]: it["height"] for it in answers if it["state"] in ("saved", "pending", "paid")}
            for about in noted:
                if "seq" in about and about["state"] in ("saved", "pending", "paid"):
                    self.saved[about["seq"]] = about["id"]
                    if "provisional" not in about:
                        self.unsaved.pop(about["id"], None)
        return "requests", {"requests": noted}

    def ask_account(self, node):
        if self.account is None:
            return self.ask_status(node)
        return "account", {"account": self.account, **node.call(f"/v1/accounts/{self.account}")["saved"]}

    def ask_vault(self, node):
        vault = node.call("/v1/vault")
        return "vault", {field: vault[field] for field in ("baton", "deposits", "holdings", "owed", "safe_to_forget")}

    def ask_committees(self, node):
        return "committees", {"committees": node.committees()}

    def insist(self, nodes, path):
        while not self.stop.wait(POLL_WHILE_AWAY_S):
            try:
                return random.choice(nodes).call(path)
            except NoAnswer:
                pass
        raise SystemExit

    def take_nonce(self):
        """None once it is too late for another withdrawal, or if the account might not cover it."""
        with self.lock:
            if self.height >= self.until_height or self.balance < MOST_SATS + self.max_fee:
                return None
            self.nonce, self.balance = self.nonce + 1, self.balance - MOST_SATS - self.max_fee
            return self.nonce - 1

    def withdraw(self, nodes, secret, per_second):
        """Each request goes to several nodes, and again to others until it is saved: it must still be paid once."""
        account = secret.public_key_xonly.format()
        genesis = self.genesis = bytes.fromhex(self.insist(nodes, "/v1/status")["genesis"])
        opening = self.insist(nodes, f"/v1/accounts/{account_name(account)}")["saved"]
        self.write("opening", account=account_name(account), **opening)
        with self.lock:
            self.account, self.nonce, self.balance = account_name(account), opening["nonce"], opening["balance"]
            # Requests that a jump in the market has priced out would be recorded only once it falls, as the run ends.
            self.max_fee = max(MAX_FEE, self.balance // AFFORDED_REQUESTS)
        resent = time.monotonic()
        while not self.stop.wait(1 / per_second):
            script, sats = b"\0\x14" + random.randbytes(20), random.randrange(10_000, MOST_SATS)
            if (nonce := self.take_nonce()) is not None:
                id = withdrawal_id(account, nonce, script, sats)
                self.write("request", id=id.hex(), account=self.account, nonce=nonce, script=script.hex(), sats=sats)
                request = signed(secret, genesis, nonce, script, sats, self.max_fee)
                with self.lock:
                    self.unsaved[id.hex()] = request
                for node in random.sample(nodes, min(2, len(nodes))):
                    self.submit(node, [request])
            if time.monotonic() > resent + RESEND_S:
                with self.lock:
                    requests, resent = list(self.unsaved.values())[:50], time.monotonic()
                self.submit(random.choice(nodes), requests)
                self.cheat(random.choice(nodes), secret, genesis, self.nonce)

    def cheat(self, node, secret, genesis, nonce):
        """Sends a request that no node may take. One that did would also use up the nonce of the next sound one."""
        script, account = b"\0\x14" + random.randbytes(20), account_name(secret.public_key_xonly.format())
        flaws = {
            "another's key": {**signed(PrivateKey(), genesis, nonce, script, 10_000), "account": account},
            "another network": signed(secret, bytes(32), nonce, script, 10_000),
            "dust": signed(secret, genesis, nonce, script, 293),
            "an odd script": signed(secret, genesis, nonce, b"\x51", 10_000),
        }
        flaw = random.choice(list(flaws))
        try:
            node.call("/v1/requests", flaws[flaw])
            self.write("cheat", node=node.name, flaw=flaw, code=None)
        except Refused as error:
            self.write("cheat", node=node.name, flaw=flaw, code=str(error), final=error.final)
        except NoAnswer:
            pass

    def submit(self, node, requests):
        try:
            outcomes = node.call("/v1/requests/batch", requests) if requests else []
        except NoAnswer:
            return
        for request, outcome in zip(requests, outcomes):
            # The account is funded and nobody else uses it, so only a node's own troubles or a gap can excuse a refusal.
            if "refused" in outcome and outcome["refused"]["code"] not in ("busy", "not_ready", "nonce_too_far"):
                if outcome["refused"]["code"] != "pruned" or not self.may_have_pruned(node, request["nonce"]):
                    self.write("refusal", node=node.name, nonce=request["nonce"], code=outcome["refused"]["code"])

    def may_have_pruned(self, node, nonce):
        """Only a request that is saved can lie in a block that the node has given up."""
        return node.name in self.pruning and nonce < self.insist([node], f"/v1/accounts/{self.account}")["saved"]["nonce"]


def collect(out, nodes, basalt):
    """Writes the files that `larkspur scenario` would have, but for Basalt's acceptance log, which is on its host."""

    def write(name, lines):
        (out / name).write_text("".join(f"{line if isinstance(line, str) else json.dumps(line)}\n" for line in lines))

    def rpc(method, *params):
        return basalt.call("/", {"jsonrpc": "2.0", "id": 0, "method": method, "params": params})["result"]

    # Basalt first and Larkspur last, so that whatever one file refers to is in the next.
    write("basalt-blocks.hex", [rpc("getblock", rpc("getblockhash", h), 0) for h in range(rpc("getblockcount") + 1)])
    committees, ready = [], []
    for node in nodes:
        try:
            committees += [{"node": node.name, **each} for each in node.committees()]
            ready.append(node)
        except NoAnswer as error:
            print(f"{node.name} does not answer: {error}")
    if not ready:
        raise SystemExit("no node is ready, so there is no chain to collect")
    write("committees.jsonl", committees)
    write("genesis.json", [ready[0].call("/v1/genesis")])
    blocks = ready[0].pages("/v1/blocks", 1)
    for block in blocks:
        block["produced_ms"] = block.pop("time_ms")
        block["replaced"] = [request["replaces"] for request in block["requests"] if "replaces" in request]
        requests = [{**request, "place": place} for place, request in enumerate(block.pop("requests"))]
        block["ids"] = [request["id"] for request in requests if request["kind"] == "withdraw"]
        block["references"] = [each for each in requests if each.keys() & {"reference", "last_height"} or each["kind"] == "duplicate"]
        block["others"] = [request for request in requests if request["kind"] != "withdraw"]
    write("larkspur-blocks.jsonl", blocks)
    queue = [(each["id"], each["withdrawal"]) for each in ready[0].pages("/v1/withdrawals", 0)]
    write("withdrawals.jsonl", [{"id": id, "script": each["script"], "sats": each["amount"], "fee": each["fee"]} for id, each in queue])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("nodes", nargs="+", metavar="[NAME=]URL")
    parser.add_argument("--out", required=True, type=Path, metavar="DIR")
    parser.add_argument("--seconds", type=float, help="how long to run; with 0 it only collects")
    parser.add_argument("--key", type=Path, help="the key file of a funded account that nobody else uses, to withdraw from")
    parser.add_argument("--per-second", type=float, default=2, help="new withdrawals (default 2)")
    parser.add_argument("--until-height", type=float, default=float("inf"), help="make none from this Larkspur height on")
    parser.add_argument("--collect", metavar="BASALT_URL", help="at the end, also fetch both chains and the committees")
    parser.add_argument("--seldom", nargs="*", default=[], metavar="[NAME=]URL", help=f"more nodes, which are only polled, {SELDOM} times less often")
    parser.add_argument("--pruning", nargs="*", default=[], metavar="[NAME=]URL", help="more nodes, which prune, and so are only polled and sent withdrawals")
    arguments = parser.parse_args()

    def connect(nodes=arguments.nodes):
        return [Server(each.split("=")[0], each.split("=")[-1]) for each in nodes]

    arguments.out.mkdir(parents=True, exist_ok=True)
    with open(arguments.out / "probe.jsonl", "a", buffering=1) as record:
        probe = Probe(record, arguments.until_height)
        probe.pruning = {node.name for node in connect(arguments.pruning)}
        for each in (signal.SIGINT, signal.SIGTERM):
            signal.signal(each, lambda *_: probe.stop.set())
        threads = [threading.Thread(target=probe.watch, args=[node]) for node in connect(arguments.nodes + arguments.pruning)]
        threads += [threading.Thread(target=probe.watch, args=[node, SELDOM]) for node in connect(arguments.seldom)]
        roamer = Roamer(probe, arguments.out / "history.jsonl")
        threads.append(threading.Thread(target=roamer.learn_of_deposits))
        threads += [threading.Thread(target=roamer.roam, args=[connect()]) for _ in range(ROAMERS)]
        threads += [threading.Thread(target=follow, args=[probe, connect()]) for _ in range(FOLLOWERS)]
        if arguments.key:
            secret, targets = PrivateKey(secret_in(arguments.key)), connect(arguments.nodes + arguments.pruning)
            threads.append(threading.Thread(target=probe.withdraw, args=[targets, secret, arguments.per_second]))
            threads += [threading.Thread(target=Amender(probe, roamer, connect(), secret).work) for _ in range(AMENDERS)]
        # A thread that died would leave a record that is silent about its node, and looks clean.
        crashes = []
        threading.excepthook = lambda crash: crash.exc_type is SystemExit or (crashes.append(crash.exc_value), probe.stop.set())
        for thread in threads:
            thread.start()
        probe.stop.wait(arguments.seconds)
        probe.stop.set()
        for thread in threads:
            thread.join()
    if crashes:
        raise crashes[0]
    if arguments.collect:
        collect(arguments.out, connect(), Server("basalt", arguments.collect))


if __name__ == "__main__":
    main()
