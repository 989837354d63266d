"""Clients that pay lists with the wallet. They kill it at random, and run it again on any machine until it succeeds."""

import shutil
import time
from pathlib import Path

from embit import bech32

from clients import HIGH_FEE, Client


class ListPayer(Client):
    account = 0

    def step(self) -> None:
        time.sleep(3)
        if not self.crowd.loading or self.cluster.on_first_release:
            return
        self.key, self.list = self.crowd.payers[self.account], self.cluster.out / f"{self.name}.csv"
        amounts = [self.rng.randrange(200_000, 300_000) for _ in range(10)]
        self.list.write_text("reference,address,amount (sat)\n" + "".join(map(self.row, amounts)) + f"Total,,{sum(amounts)}\n")
        self.terms = ["--total", f"{sum(amounts)}sat", *HIGH_FEE]
        self.crowd.open[self.name] = {"list": self.list}
        while self.crowd.running and not self.pay(self.machine()):
            time.sleep(0.5)
        if self.crowd.running:
            self.crowd.open[self.name] = {}

    def row(self, amount: int) -> str:
        program = self.rng.randbytes(20)
        self.cluster.log("wallet", script="0014" + program.hex(), amount=amount, account=self.key.hex, client=type(self).__name__)
        return f"row-{program[:6].hex()},{bech32.encode('bcrt', 0, program)},{amount}\n"

    def machine(self) -> Path:
        """Half of the time it has nothing but the key."""
        folder = self.cluster.out / "wallets" / self.name
        if self.rng.random() < 0.5:
            shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True, exist_ok=True)
        self.key.save(folder / "wallet.key")
        return folder

    def wallet(self, *args: object, patience: float = 0) -> bool:
        patience = patience or self.rng.choice([0.02, 0.05, 0.2, 2, 20, 20])
        return bool(self.cluster.cli("wallet", *args, "--node", self.pick().url, timeout=patience)[0] == 0)

    def pay(self, machine: Path) -> bool:
        return self.wallet("pay", self.list, "--yes", "--wait", *self.terms, "--key", machine / "wallet.key")


class ColdPayer(ListPayer):
    """Prepares and signs the list again whenever it has lost the signed file."""

    account = 1

    def pay(self, machine: Path) -> bool:
        unsigned, signed = (machine / f"{name}-{self.list.stat().st_mtime_ns}.json" for name in ("unsigned", "signed"))
        if not signed.exists():
            self.wallet("prepare", self.list, *self.terms, "--account", self.key.text, "--out", unsigned, patience=20)
            self.wallet("sign", unsigned, "--yes", "--key", machine / "wallet.key", "--out", signed, patience=20)
        return self.wallet("submit", signed, "--wait")
