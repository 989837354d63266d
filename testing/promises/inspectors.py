"""Clients that only read: receipts, statements, lists of many pages, streams of deposits, and the routes that nobody else calls."""

import json
import time
from http.client import HTTPException
from typing import Any

from clients import Client, Watcher
from cluster import Node, connect, is_saved

RARE_ROUTES = [
    *("/amendments", "/blocks?limit=1", "/election", "/federation", "/quote?amount=50000", "/seals/raw?limit=1", "/signers"),
    *("/vault/waypoints?limit=2", "/watch-price?addresses=5", "/withdrawals?limit=2", "/withdrawals/0"),
]


class Inspector(Client):
    pause = 2.0

    def step(self) -> None:
        time.sleep(self.pause)
        if not self.cluster.on_release:
            self.inspect()

    def inspect(self) -> None:
        raise NotImplementedError

    def a_paid_withdrawal(self) -> dict[str, Any] | None:
        saved = list(self.crowd.saved.copy())
        ids = [request.id for _, request in self.rng.sample(saved, min(5, len(saved)))]
        statuses = self.get("/requests/lookup", {"ids": ids}) or []
        return next((status for status in statuses if is_saved(status) and status["state"] == "paid"), None)


class Prover(Inspector):
    """Writes a receipt, and checks it with genesis and the hash of its Basalt block, and then with that of the block before."""

    pause = 5

    def inspect(self) -> None:
        cluster, file = self.cluster, self.cluster.out / "receipt.json"
        if not (status := self.a_paid_withdrawal()):
            return
        file.unlink(missing_ok=True)
        servers = ["--node", self.pick().url, "--basalt", f"127.0.0.1:{cluster.basalt.api}"]
        code, said = cluster.command("receipt", "wallet", "receipt", status["id"], "--out", file, *servers, timeout=15)
        for offset in (0, -1) if code == 0 else ():
            if block := cluster.rpc("getblockhash", said["basalt_height"] + offset):
                command = ["wallet", "check-receipt", file, "--genesis", "genesis.json", "--block", block, *servers]
                cluster.command("receipts_true", *command, id=status["id"], output=said["output"], is_too_early=offset < 0)


class Accountant(Inspector):
    pause = 10

    def inspect(self) -> None:
        if self.cluster.keeps_index:
            key, node = self.rng.choice([*self.crowd.savers, *self.crowd.wallets]), self.rng.choice(self.cluster.followers)
            options = ["--from", self.rng.randrange(1, 200), "--account", key.text, "--node", node.url]
            self.cluster.command("statements_true", "wallet", "statement", *options, timeout=10, account=key.hex)


class Historian(Inspector):
    """Reads lists to their ends, each page at another node."""

    def inspect(self) -> None:
        followers, key = self.cluster.followers, self.rng.choice([*self.crowd.savers, *self.crowd.wallets])
        running = [node for node in self.cluster.nodes if node.process]
        self.read("committees", "/committees?limit=4", running or followers, ["epoch", "script"])
        if not self.cluster.keeps_index:
            return
        fields = ["kind", "height", "amount", "fee", "balance", "deposit", "id"]
        self.read("history", f"/accounts/{key.text}/history?limit={self.rng.choice([7, 50])}", followers, fields, account=key.hex)
        if status := self.a_paid_withdrawal():
            address, txid = status["withdrawal"]["address"], status["withdrawal"]["payment"]["txid"]
            self.read("recipient", f"/search?recipient={address}", followers, ["id"], id=status["id"])
            self.read("payout", f"/search?txid={txid}&limit=100", followers, ["id"], txid=txid)

    def read(self, of: str, path: str, nodes: list[Node], fields: list[str], **facts: object) -> None:
        items: list[dict[str, Any]] = []
        rest, asked, start = "", [], time.time()
        while self.crowd.running and time.time() < start + 10:
            now = time.time()
            status, page, _ = self.cluster.peek(node := self.rng.choice(nodes), path + rest)
            if status != 200 or node.hostile:
                time.sleep(0.3)
                continue
            asked.append(now)
            items += [{name: {**(item.get("request") or {}), **item}.get(name) for name in fields} for item in page["items"]]
            if page["next"] is None:
                self.cluster.log("listing", t0=asked[0], of=of, items=items, pages=len(asked), **facts)
                return
            rest = f"&from={page['next']}"


class Prober(Watcher):
    """Asks the nodes that a fault has just hit for what they must always answer, or never."""

    def step(self) -> None:
        time.sleep(0.3)
        node = self.pick()
        if node in self.cluster.on_release:
            return
        route = self.rng.choice(RARE_ROUTES)
        self.cluster.peek(node, route)
        self.probe("always_answers", node, node.api, self.rng.choice(["/status", "/genesis", "/history"]))
        self.probe("unknown_parameters", node, node.api, route + ("&" if "?" in route else "?") + "colour=red")
        self.probe("foreign_host", node, node.operator, "/status", {"Host": "wallet.example"})
        self.probe("foreign_origin", node, node.api, "/status", {"Origin": "https://wallet.example"})
        document = self.cluster.out / "openapi.json"
        if not document.exists() and (answer := self.cluster.peek(node, "/openapi.json"))[0] == 200:
            document.write_text(json.dumps(answer[1]))

    def probe(self, check: str, node: Node, port: int, path: str, headers: dict[str, str] | None = None) -> None:
        link = None
        try:
            link = connect(port, 1)
            link.request("GET", "/v1" + path, headers=headers or {})
            answer = link.getresponse()
            text = answer.read()
        except (OSError, HTTPException):
            return
        finally:
            if link:
                link.close()
        told = {"status": answer.status, "allows": answer.getheader("Access-Control-Allow-Origin")}
        if not node.hostile:
            self.cluster.log("probe", check=check, node=node.name, path=path, error="" if answer.status == 200 else text.decode(), **told)


class DepositListener(Inspector):
    """Reads the stream of one account's deposits for ten seconds at a time."""

    def inspect(self) -> None:
        node, key, start, link = self.pick(), self.rng.choice(self.crowd.savers), time.time(), None
        states: dict[str, str] = {}
        ready: list[float] = []
        try:
            link = connect(node.api, 3)
            link.request("GET", f"/v1/events?account={key.text}&deposits={key.text}")
            for line in link.getresponse():
                event = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if event.get("event") == "deposit":
                    states[event["txid"]] = event["state"]
                elif event.get("event") == "status":
                    ready = [*ready, event["now_ms"] / 1000] if event["sync_state"] == "ready" else []
                if time.time() > start + 10:
                    break
        except (OSError, ValueError, HTTPException):
            pass
        finally:
            if link:
                link.close()
        if ready and not node.hostile:
            times = {"ready_since": max(start, ready[0]), "ready_till": min(time.time(), ready[-1])}
            self.cluster.log("deposit_stream", node=node.name, account=key.text, states=states, **times)
