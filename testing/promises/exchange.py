"""An exchange, which gives its customers addresses of their own and learns of their deposits from the feed."""

import time
from types import SimpleNamespace

from clients import Client, Crowd, Depositor

CUSTOMERS = 200


class Cashier(Depositor):
    """Buys a watch for each epoch with the wallet. Its customers pay only addresses that a node has called watched, and announce nothing."""

    def __init__(self, crowd: Crowd, index: int) -> None:
        super().__init__(crowd, index)
        self.bought: set[int] = set()
        self.key_file = self.cluster.out / "exchange.key"
        crowd.exchange.save(self.key_file)

    def step(self) -> None:
        time.sleep(0.4)
        if not self.crowd.depositing or self.cluster.on_first_release:
            self.crowd.depositors[self.name] = False
            return
        key, node, customer = self.crowd.exchange, self.pick(), self.rng.choice([1, CUSTOMERS, self.rng.randint(1, CUSTOMERS)])
        if not (batch := self.get(f"/accounts/{key.text}/deposit-addresses?first={customer}&last={customer}", node=node, timeout=3)):
            return
        if batch["watched"]:
            terms = {"script": batch["addresses"][0]["script"], "epoch": batch["epoch"], "minimum": 0, "copied": True}
            self.pay("address", SimpleNamespace(key=key, node=node, time=time.time(), **terms), self.rng.randrange(10**6, 10**7))
        for epoch in sorted({batch["epoch"], batch["epoch"] + 1} - self.bought):
            command = ["wallet", "watch", f"1-{CUSTOMERS}", "--epoch", epoch, "--wait", "--key", self.key_file, "--node", node.url]
            if self.cluster.cli(*command, timeout=15)[0] == 0:
                self.bought.add(epoch)


class Bookkeeper(Client):
    """Reads the feed in short pages, each at another node. Now and then it goes back to an earlier cursor, as after a crash."""

    def __init__(self, crowd: Crowd, index: int) -> None:
        super().__init__(crowd, index)
        self.cursors, self.seen = ["0-0-0"], [0, 0]

    def step(self) -> None:
        time.sleep(0.15)
        if self.cluster.on_first_release:
            return
        cursor = self.rng.choice(self.cursors) if self.rng.random() < 0.2 else self.cursors[-1]
        page = self.get(f"/accounts/{self.crowd.exchange.text}/deposit-feed?cursor={cursor}&limit={self.rng.choice([1, 3, 20])}")
        if page and cursor == self.cursors[-1]:
            self.cursors += [entry["cursor"] for entry in page["items"]] + [page["cursor"]]
