"""The part of the probe that changes nodes all the time, as a wallet behind a load balancer does.

It carries the `Larkspur-Seen` header and an event stream's cursor from one node to the next.
"""

import json
import random
import time
from contextlib import closing

from client import NoAnswer, Refused, now_ms, summary

PAUSE_S = 0.04
# Some connections are short, so that there are many resumptions, and some outlast a Basalt reorg and what follows it.
STAYS_S = (0.3, 1, 3, 20)


class Roamer:
    """One client on several threads, so that a node that hangs does not keep it from the others."""

    def __init__(self, probe, history):
        self.probe, self.history = probe, history
        self.seen, self.depositors = [0, 0], []

    def learn_of_deposits(self):
        """The lab's history names the accounts that it deposits to. Without a lab there are none to ask about."""
        offset = 0
        while not self.probe.stop.wait(1):
            if self.history.exists():
                with open(self.history, "rb") as history:
                    history.seek(offset)
                    text = history.read().rpartition(b"\n")
                offset += len(text[0] + text[1])
                deposits = (json.loads(line) for line in text[0].splitlines() if b'"type":"deposit"' in line)
                self.depositors += [each["account"] for each in deposits if each["account"]]

    def roam(self, nodes):
        questions = [self.probe.ask_lookup, self.ask_balance] * 3 + [self.ask_current_address, self.probe.ask_vault]
        while not self.probe.stop.wait(PAUSE_S):
            node, question = random.choice(nodes), random.choice(questions)
            node.demand, sent_ms = self.seen, now_ms()
            try:
                kind, fields = question(node)
            except NoAnswer:
                continue
            except Refused as error:
                self.probe.write("refusal", node=node.name, question=question.__name__, code=str(error))
                continue
            self.probe.write(kind, node=node.name, sent_ms=sent_ms, demand=node.demand, seen=node.seen, **fields)
            with self.probe.lock:
                self.seen = [*map(max, self.seen, node.seen or self.seen)]

    def ask_balance(self, node):
        if not self.depositors:
            return self.probe.ask_lookup(node)
        account = random.choice(self.depositors)
        return "depositor", {"account": account, **node.call(f"/v1/accounts/{account}")["saved"]}

    def ask_current_address(self, node):
        (current,) = (each for each in node.call("/v1/vault")["addresses"] if each["role"] == "current")
        return "address", {"script": current["script"]}


def follow(probe, nodes):
    """Reads the events from the beginning of time, and resumes at a node picked at random."""
    cursor = [0, 0]
    while not probe.stop.wait(PAUSE_S):
        node, stream, until = random.choice(nodes), random.randbytes(6).hex(), time.monotonic() + random.choice(STAYS_S)
        probe.write("stream", node=node.name, stream=stream, cursor=cursor)
        with closing(node.events(cursor)) as events:
            for event, cursor in events:
                if event["event"] == "status":
                    about = {"sync_state": event["sync_state"], "saved": event["withdrawals"]["saved"]}
                else:
                    about = {"request": summary(event)}
                probe.write("event", node=node.name, stream=stream, event=event["event"], cursor=cursor, **about)
                if probe.stop.is_set() or time.monotonic() > until:
                    break
