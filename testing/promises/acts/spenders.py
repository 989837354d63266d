"""The act in which a spender's key is stolen."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from cluster import Node, is_saved
from encoding import Key, unhex
from reader.encoding import le
from reader.requests import KINDS, named_id, request_id, signed_digest
from stage import Stage, exercises, until

LIMIT, SMALL_LIMIT, LOOT, FLOOD = 10_000_000, 1_000_000, 900_000, 600


class Office:
    """An account whose spenders pay. It sends Larkspur-Seen, and so does its thief."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.owner, self.name, self.seen = stage, stage.unused_guests.pop(), "Office", [0, 0]
        self.last_height = stage.ask("/status")["tip"]["height"] + 2500

    def order(self, spender: Key, limit: int | None = None, nonce: int | None = None) -> SimpleNamespace:
        """An appointment, or with no limit a revocation."""
        kind, account, cluster = "appoint" if limit else "revoke", unhex(self.owner.hex), self.stage.cluster
        data = bytes([KINDS.index(kind)]) + unhex(spender.hex) + (le(limit, 8) if limit else b"")
        id = named_id(account, data, "") if nonce is None else request_id(account, nonce, data)
        signature = self.owner.sign(signed_digest(unhex(cluster.genesis), id, 0)).hex()
        terms = {"account": self.owner.hex, "nonce": nonce, "script": None, "amount": 0, "reference": None}
        cluster.log("signed", id=id.hex(), **terms, signature=signature, forged=False)
        action = {kind: {"spender": spender.text} | ({"daily_limit": limit} if limit else {})}
        body = {"account": self.owner.text, "action": action, "signature": signature} | ({} if nonce is None else {"nonce": nonce})
        return SimpleNamespace(id=id.hex(), body=body)

    def terms(self, amount: int) -> dict[str, object]:
        """With no amount, they are those of a cancellation."""
        program = self.stage.rng.randbytes(20).hex()
        return {"script": "0014" + program if amount else None, "amount": amount, "reference": program[:16]}

    def sign(self, spender: Key | None, terms: dict[str, object]) -> SimpleNamespace:
        request: SimpleNamespace = self.stage.crowd.sign(
            self.owner, None, **terms, max_fee=20_000, last_height=self.last_height, spender=spender
        )
        return request

    def send(self, node: Node, request: SimpleNamespace) -> None:
        self.stage.cluster.call(node, "/requests", request.body, self, 5)

    def saves(self, *requests: SimpleNamespace) -> bool:
        """Sends them to one node until it calls them all saved."""
        cluster, ids = self.stage.cluster, [request.id for request in requests]

        def are_saved() -> bool:
            for request in requests:
                self.send(cluster.followers[0], request)
            return all(map(is_saved, cluster.get(cluster.followers[0], "/requests/lookup", {"ids": ids}, self, 5) or [None]))

        return bool(until(60, are_saved, step=1))


@exercises("spenders_keep_to_limits", "spenders_refused", "revocations_get_through")
def stolen_spender(stage: Stage) -> None:
    """A thief asks every node, on both sides of a split, for more than a spender's limit. It then floods them while the key is revoked."""
    cluster, office = stage.cluster, Office(stage)
    hot, other, stranger = (Key(f"{cluster.seed} spender {name}") for name in ("hot", "other", "stranger"))
    revocation, rent = office.order(hot), office.terms(100_000)
    if not stage.needs(office.saves(office.order(hot, LIMIT, 0), office.order(other, SMALL_LIMIT, 1)), "saved appointments"):
        return
    for spender, node in zip((hot, other, None), stage.rng.sample(cluster.producers, 3), strict=True):
        office.send(node, office.sign(spender, rent))
    stage.needs(office.saves(office.sign(hot, rent), office.sign(other, office.terms(SMALL_LIMIT // 2))), "spenders that pay")

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        cluster.split(stage.producers(0.3, 0.45))
        loot = [office.sign(hot, office.terms(LOOT)) for _ in cluster.nodes]
        list(pool.map(office.send, cluster.nodes, loot))
        stage.mine(pause=2)
        cluster.split([])
        small = office.sign(hot, office.terms(10_000)), office.sign(None, office.terms(2 * LIMIT))
        cluster.note("spenders_refused", office.saves(*small), "requests over the limit held up one that fits, or the owner's")

        flood = [office.sign(hot, office.terms(0)) for _ in range(FLOOD)]
        list(pool.map(office.send, stage.rng.choices(cluster.nodes, k=FLOOD // 3), flood))
        flooding = pool.map(office.send, stage.rng.choices(cluster.nodes, k=FLOOD), flood[FLOOD // 3 :])
        office.saves(revocation)
        cluster.log("revoked", id=revocation.id)
        list(flooding)
        stage.doomed = [(office, office.sign(key, office.terms(sats))) for key, sats in ((hot, 10_000), (other, LOOT), (stranger, 10_000))]
        for _, request in stage.doomed:
            list(pool.map(office.send, cluster.nodes, [request] * len(cluster.nodes)))
