"""The part of the probe that changes its mind: it reprices, cancels and replaces withdrawals, each step at another node.

It keeps to docs/api.md, and so signs every change under the nonce of the withdrawal that it changes. It also sends named requests that can never be paid.
"""

import random

from client import NoAnswer, Refused, now_ms
from reader.encoding import account_name
from reader.requests import CANCEL, named_id, request_id, signed_digest, withdraw_action, withdrawal_id

MOST_SATS, MAX_FEE = 20_000, 200_000
# From racing the first request's gossip to following its block.
PAUSES_S = (0, 0.05, 0.2, 0.5)
RESEND_S = 0.3
REPLAYS = 3


def signed(secret, genesis, nonce, script, sats, max_fee=MAX_FEE, reference=None):
    id = withdrawal_id(secret.public_key_xonly.format(), nonce, script, sats, reference)
    request = sign(secret, genesis, nonce, id, {"withdraw": {"script": script.hex(), "amount": sats, "max_fee": max_fee}}, max_fee)
    return {**request, "reference": reference} if reference else request


def new_reference():
    return f"order-{random.randbytes(6).hex()}"


def sign(secret, genesis, nonce, id, action, max_fee):
    signature = secret.sign_schnorr(signed_digest(genesis, id, max_fee))
    return {"account": account_name(secret.public_key_xonly.format()), "nonce": nonce, "action": action, "signature": signature.hex()}


class Amender:
    """Sees one nonce at a time through to its seal. Several work side by side, on the probe's account."""

    def __init__(self, probe, roamer, nodes, secret):
        self.probe, self.roamer, self.nodes, self.secret = probe, roamer, nodes, secret
        self.account = secret.public_key_xonly.format()
        self.nonce, self.requests, self.settled = None, {}, []

    def work(self):
        while not self.probe.stop.wait(RESEND_S):
            fee = self.probe.insist(self.nodes, "/v1/quote?amount=10000")["prices"]["withdrawal_fee"]
            self.nonce, self.requests = self.probe.take_nonce(), {}
            if self.nonce is not None:
                self.change_its_mind(fee)
                self.see_it_through()
            # A loser must be called dead and a winner never, also by a node that has lost its disk since.
            for id, request in random.sample(self.settled, min(REPLAYS, len(self.settled))):
                self.send(id, request)

    def change_its_mind(self, fee):
        """The maximums are close to the fee, since a generous one would be respected by any node."""
        first = self.withdraw(random.choice([fee // 2, fee - 1, fee - 1, fee, 2 * fee]))
        steps = [self.cancel, lambda: self.reprice(first, fee), lambda: self.withdraw(random.choice([fee - 1, fee]))]
        steps.append(lambda: self.withdraw(fee, like=first))
        for step in random.sample(steps, random.choice([1, 1, 2, 3])):
            self.probe.stop.wait(random.choice(PAUSES_S))
            step()

    def see_it_through(self):
        while not self.probe.stop.wait(RESEND_S):
            ids, node = list(self.requests), self.any_node()
            sent_ms = now_ms()
            try:
                answers = node.call("/v1/requests/lookup", {"ids": ids})
            except NoAnswer:
                continue
            answers = [answer or {"id": id, "state": "not_found"} for id, answer in zip(ids, answers)]
            kind, fields = self.probe.note(answers)
            self.probe.write(kind, node=node.name, sent_ms=sent_ms, demand=node.demand, seen=node.seen, **fields)
            if any(each["state"] in ("saved", "pending", "paid") and not each.get("provisional") for each in answers):
                self.settled += self.requests.items()
                for each in fields["requests"]:
                    if each.get("reference") and each["state"] in ("saved", "pending", "paid"):
                        self.retry("used", each["reference"], 2**32, node.seen)
                        self.retry("late", new_reference(), each["height"], node.seen)
                return
            for answer in answers:
                if needed := (answer.get("waiting") or {}).get("fee"):
                    self.reprice(answer["id"], needed)
                else:
                    self.send(answer["id"], self.requests[answer["id"]])

    def withdraw(self, max_fee, like=None):
        """One that is `like` another differs only in its reference, as when two workers make equal payments under one nonce."""
        script, sats = b"\0\x14" + random.randbytes(20), random.randrange(10_000, MOST_SATS)
        reference = new_reference() if like or random.random() < 0.5 else None
        if like:
            asked = self.requests[like]["action"]["withdraw"]
            script, sats = bytes.fromhex(asked["script"]), asked["amount"]
        id = withdrawal_id(self.account, self.nonce, script, sats, reference).hex()
        fields = {"nonce": self.nonce, "script": script.hex(), "sats": sats, "reference": reference}
        self.probe.write("request", id=id, account=account_name(self.account), **fields)
        self.offer(id, script, sats, max_fee, reference)
        return id

    def reprice(self, id, max_fee):
        asked = self.requests[id]["action"]["withdraw"]
        self.offer(id, bytes.fromhex(asked["script"]), asked["amount"], max(max_fee, asked["max_fee"]), self.requests[id].get("reference"))

    def offer(self, id, script, sats, max_fee, reference):
        max_fee = min(max_fee, self.probe.max_fee)
        self.probe.write("offer", id=id, max_fee=max_fee)
        self.requests[id] = signed(self.secret, self.probe.genesis, self.nonce, script, sats, max_fee, reference)
        self.send(id, self.requests[id])

    def cancel(self):
        id = request_id(self.account, self.nonce, CANCEL)
        self.probe.write("cancel", id=id.hex(), account=account_name(self.account), nonce=self.nonce)
        self.requests[id.hex()] = sign(self.secret, self.probe.genesis, self.nonce, id, "cancel", 0)
        self.send(id.hex(), self.requests[id.hex()])

    def retry(self, flaw: str, reference: str, last_height: int, seen: list[int]) -> None:
        """Sends a named withdrawal that a seal up to `seen` has ruled out."""
        script, node = b"\0\x14" + random.randbytes(20), random.choice(self.nodes)
        id = named_id(self.account, withdraw_action(script, MOST_SATS), reference)
        request = {
            "account": account_name(self.account),
            "last_height": last_height,
            "action": {"withdraw": {"script": script.hex(), "amount": MOST_SATS, "max_fee": MAX_FEE}},
            "reference": reference,
            "signature": self.secret.sign_schnorr(signed_digest(self.probe.genesis, id, MAX_FEE, last_height)).hex(),
        }
        self.probe.write("retry", id=id.hex(), script=script.hex(), sats=MOST_SATS)
        node.demand = seen
        try:
            (outcome,) = node.call("/v1/requests/batch", [request])
        except NoAnswer:
            return
        except Refused as error:
            outcome = {"refused": {"code": str(error)}}
        error = outcome.get("refused", {})
        self.probe.write("retried", node=node.name, id=id.hex(), flaw=flaw, code=error.get("code"), final=error.get("final", False))

    def any_node(self):
        """Without a demand a stale node may answer, and with one it is held to more."""
        node = random.choice(self.nodes)
        node.demand = random.choice([self.roamer.seen, [0, 0]])
        return node

    def send(self, id, request):
        node = self.any_node()
        try:
            (outcome,) = node.call("/v1/requests/batch", [request])
        except NoAnswer:
            return
        except Refused as error:
            self.probe.write("refusal", node=node.name, nonce=request["nonce"], code=str(error))
            return
        error = outcome.get("refused", {})
        verdict = {"code": error.get("code"), "final": error.get("final", False)}
        self.probe.write("sent", node=node.name, id=id, demand=node.demand, seen=node.seen, **verdict)
