"""An exchange's day: examples/exchange.py takes as many deposits and makes as many payments as the first argument says, while its
workers are killed. Its books must then match what the customers did, the wallet's statement, and both chains."""

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from bitcoin.core import CBlock, b2lx

sys.path.insert(0, str(Path(__file__).parents[4] / "examples"))
import exchange

COUNT, LARKSPUR = int(sys.argv[1]), sys.argv[2]
CUSTOMERS = max(COUNT // 4, 1)
A_SECOND = 46  # The network runs at 200 times its real speed, so this makes 20,000 a day.
PATIENCE = 180
JOBS = ["deposits"] * 2 + ["payouts"] * 3

desk = exchange.Exchange(exchange.read_key("wallet.key"), "books.db")
dice = random.Random(1)


def wallet(*arguments):
    """It runs the command again while the node is down."""
    while True:
        run = subprocess.run([LARKSPUR, "wallet", *arguments, "--json"], capture_output=True)
        said = json.loads(run.stdout.splitlines()[-1]) if run.stdout else {"retryable": False}
        if run.returncode == 0:
            return said
        assert said["retryable"], (said, run.stderr)
        time.sleep(1)


def customers_scripts():
    wallet("watch", f"1-{CUSTOMERS}", "--wait")
    scripts = {}
    for first in range(1, CUSTOMERS + 1, 1000):
        path = f"accounts/{desk.account}/deposit-addresses?first={first}&last={min(first + 999, CUSTOMERS)}"
        while not (batch := exchange.call(path))["watched"]:
            time.sleep(0.5)
        scripts |= {it["customer"]: it["script"] for it in batch["addresses"]}
    return scripts


class Workers:
    def __enter__(self):
        self.log, self.kills = open("workers.log", "a"), 0
        self.running = [self.start(job) for job in JOBS]
        return self

    def __exit__(self, *_):
        for worker in self.running:
            worker.kill()

    def start(self, job):
        return subprocess.Popen([sys.executable, "-B", exchange.__file__, job, "wallet.key", "books.db"], stdout=self.log)

    def kill_one(self):
        assert all(worker.poll() is None for worker in self.running), "a worker has ended by itself"
        index = dice.randrange(len(JOBS))
        self.running[index].kill()
        self.running[index].wait()
        self.running[index], self.kills = self.start(JOBS[index]), self.kills + 1


def rows(query):
    return [tuple(row) for row in desk.books.execute(query)]


def trade(workers, scripts):
    """Returns each deposit's output, customer and amount."""
    deposits, start = [], time.time()
    for first in range(0, COUNT, A_SECOND):
        numbers = range(first, min(first + A_SECOND, COUNT))
        paid = [(dice.randint(1, CUSTOMERS), dice.randrange(100_000, 300_000)) for _ in numbers]
        txid = exchange.pay_on_basalt(*((scripts[customer], amount) for customer, amount in paid))
        deposits += [(f"{txid}:{vout}", *payment) for vout, payment in enumerate(paid)]
        for number in numbers:
            desk.order(f"order-{number}", b"\x00\x14" + dice.randbytes(20), dice.randrange(10_000, 50_000))
        workers.kill_one()
        time.sleep(max(0, start + numbers.stop / A_SECOND - time.time()))
    return deposits


def finish(workers):
    done, since = 0, time.time()
    while done < 2 * COUNT:
        [(now,)] = rows("SELECT (SELECT count(*) FROM deposits) + (SELECT count(*) FROM orders WHERE state != 'open')")
        done, since = now, time.time() if now > done else since
        assert time.time() < since + PATIENCE, f"the books are stuck at {done} of {2 * COUNT}"
        workers.kill_one()
        time.sleep(1)


def basalt_outputs():
    def rpc(method, *params):
        call = {"id": 0, "method": method, "params": params}
        return json.load(exchange.fetch(f"http://{os.environ['LARKSPUR_BASALT']}/", call, {}))["result"]

    outputs = defaultdict(list)
    for height in range(rpc("getblockcount") + 1):
        for tx in CBlock.deserialize(bytes.fromhex(rpc("getblock", rpc("getblockhash", height), 0))).vtx:
            txid = b2lx(tx.GetTxid())
            for vout, output in enumerate(tx.vout):
                outputs[bytes(output.scriptPubKey)].append((f"{txid}:{vout}", output.nValue))
    return outputs


def pages(path):
    start = 0
    while start is not None:
        page = exchange.call(f"{path}?from={start}&limit=1000")
        yield from page["items"]
        start = page["next"]


def check(deposits):
    assert sorted(rows("SELECT output, customer, paid FROM deposits")) == sorted(deposits), "the books have other deposits"
    on_basalt = basalt_outputs()
    for reference, script, amount, output in rows("SELECT reference, script, amount, output FROM orders"):
        assert on_basalt[script] == [(output, amount)], f"Basalt pays {reference} by {on_basalt[script]}"

    orders = sorted(rows("SELECT reference, amount, fee, output FROM orders"))
    queue = [it["withdrawal"] for it in pages("withdrawals")]
    assert sorted((it["reference"], it["amount"], it["fee"]) for it in queue) == [it[:3] for it in orders], "the queue differs"
    [(credited,)] = rows("SELECT sum(credit) FROM deposits")
    assert sum(it["amount"] for block in pages("blocks") for it in block["credited"]) == credited, "the blocks credit another sum"

    statement, lines = wallet("statement", "--from", "1"), defaultdict(list)
    for line in statement["entries"]:
        lines[line["kind"]].append(line)
    assert sorted((it["reference"], -it["amount"], it["fee"], it["output"]) for it in lines["withdraw"]) == orders
    stated = sorted((it["output"], it["customer"], it["amount"], it["amount"] - it["fee"]) for it in lines["deposit"])
    assert stated == sorted(rows("SELECT output, customer, paid, credit FROM deposits")), "the statement has other deposits"
    spent = sum(amount + fee for _, amount, fee, _ in orders) + sum(it["fee"] for it in lines["watch"])
    assert statement["opening_balance"] + credited - spent == statement["closing_balance"] == wallet("balance")["saved"]["balance"]


# The example tries its calls for ever, so a node that never comes back would hang the test.
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(3 * (COUNT // A_SECOND + PATIENCE))
scripts, start = customers_scripts(), time.time()
Path("trading").touch()  # The node is killed for as long as this file exists.
with Workers() as workers:
    deposits = trade(workers, scripts)
    traded = time.time()
    finish(workers)
Path("trading").unlink()
print(
    f"{COUNT} deposits and payments took {traded - start:.0f} s, and {time.time() - traded:.0f} s more to end, with {workers.kills} workers killed"
)
check(deposits)
