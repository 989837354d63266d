"""The clients. Each is a loop on its own thread, which knows only what the API and Basalt tell it, and which nodes have lost a disk."""

import collections
import json
import random
import re
import shutil
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from types import SimpleNamespace

from embit import bech32

from cluster import SPEED, Node, connect, is_saved
from encoding import BTC, Key, unhex
from reader.op_returns import memo_script
from reader.requests import CANCEL, named_id, request_id, signed_digest, transfer_action, withdraw_action

# The brief's peak of 2,500 an hour, in chain time.
WITHDRAWALS_PER_SECOND = 2500 * SPEED / 3600
WORKERS, MOST_OPEN = 12, 120
TOO_LOW_A_FEE = 101
# The head, the length and the tail of each kind of script.
RECIPIENTS = [("0014", 20, "")] * 4 + [("5120", 32, ""), ("0020", 32, ""), ("76a914", 20, "88ac"), ("a914", 20, "87")]


def payment(rng):
    """Every withdrawal has a recipient of its own, so that Basalt alone shows how often it was paid."""
    head, size, tail = rng.choice(RECIPIENTS)
    body = Key(str(rng.random())).hex if head == "5120" else rng.randbytes(size).hex()
    amount = int(10 ** rng.uniform(4, 7.5))
    return dict(script=head + body + tail, amount=amount, reference=f"r{rng.getrandbits(40)}" if rng.random() < 0.3 else None)


class Crowd:
    """The accounts, and what the clients share."""

    def __init__(self, seed):
        def keys(role, count):
            return [Key(f"{seed} {role} {i}") for i in range(count)]

        self.seed, self.loading, self.depositing, self.running = seed, True, True, True
        self.workers, self.guests, self.savers, self.wallets = (
            keys("worker", WORKERS),
            keys("guest", 96),
            keys("saver", 16),
            keys("wallet", 3),
        )
        # Its payments are too small to be forwarded, so it has to reclaim them.
        self.small = Key(f"{seed} small")
        self.forgetful = Key(f"{seed} forgetful")
        self.balances = [(key, 500 * BTC) for key in self.workers] + [(key, BTC) for key in self.guests + self.wallets]
        self.exchange = Key(f"{seed} exchange")
        self.balances += [(self.forgetful, 10 * BTC), (self.exchange, BTC)]
        self.payers = keys("payer", 2)
        self.balances += [(key, 20 * BTC) for key in self.payers]
        # The newest requests that a node has called saved, each with the time of that.
        self.saved, self.first_saved = collections.deque(maxlen=3000), []
        # By the name of a client, the requests that it waits for, and the cursor of its stream.
        self.open, self.cursors = {}, {}
        self.deposits, self.vault_scripts = [], []
        # By the name of a client that deposits, whether it has yet to notice that `depositing` is off.
        self.depositors = {}
        # The txids of the payments that should stay at their deposit addresses.
        self.unforwarded = []

    def start(self, cluster, others):
        self.cluster = cluster
        self.small.save(cluster.out / "small.key")
        kinds = [Worker] * WORKERS + [Watcher] * 4 + [Reader, Depositor, DepositFollower, WalletUser, ReferenceUser, Listener, Listener]
        kinds += [PatientWatcher, PatientWatcher, RestoredUser, DepositWatcher] + [PaymentWatcher] * 4 + [ForgetfulWorker]
        for index, kind in enumerate(kinds + others + [Announcer]):
            threading.Thread(target=kind(self, index).guard, daemon=True).start()

    def sign(self, key, nonce, script=None, amount=0, to=None, max_fee=100_000, reference=None, forged=False, last_height=None, spender=None):
        """A withdrawal to `script`, a transfer `to` an account, or else a cancellation. With no nonce, it is named."""
        if script:
            data = withdraw_action(unhex(script), amount)
            action = {"withdraw": dict(script=script, amount=amount, max_fee=max_fee)}
        elif to:
            data, action, max_fee = transfer_action(unhex(to.hex), amount), {"transfer": dict(to=to.text, amount=amount)}, 0
        else:
            data, action, max_fee = CANCEL, "cancel", 0
        id = named_id(unhex(key.hex), data, reference) if nonce is None else request_id(unhex(key.hex), nonce, data, reference)
        signer = self.small if forged else spender or key
        signature = signer.sign(signed_digest(unhex(self.cluster.genesis), id, max_fee, last_height)).hex()
        terms = dict(account=key.hex, nonce=nonce, script=script, amount=amount, reference=reference)
        self.cluster.log("signed", id=id.hex(), **terms, signature=signature, forged=forged)
        once = dict(last_height=last_height) if nonce is None else dict(nonce=nonce)
        body = dict(account=key.text, **once, action=action, signature=signature) | ({"spender": spender.text} if spender else {})
        return SimpleNamespace(id=id.hex(), key=key, body={**body, "reference": reference} if reference else body)


class Client:
    def __init__(self, crowd, index):
        self.crowd, self.cluster, self.index = crowd, crowd.cluster, index
        self.name, self.rng = f"{type(self).__name__}-{index}", random.Random(f"{crowd.seed} {index}")
        # Every other client sends Larkspur-Seen.
        self.seen = [0, 0] if index % 2 == 0 else None

    def guard(self):
        try:
            while self.crowd.running:
                self.step()
        except Exception:
            self.cluster.note("harness", False, traceback.format_exc())

    def pick(self):
        """A random node. Like a load balancer, it mostly avoids those that have just failed."""
        honest = [node for node in self.cluster.nodes if not node.hostile and not node.relays]
        working = [node for node in honest if node.failed < time.time() - 2]
        return self.rng.choice(working if working and self.rng.random() < 0.95 else honest)

    def get(self, path, body=None, node=None, timeout=1.0):
        return self.cluster.get(node or self.pick(), path, body, self, timeout)


class Worker(Client):
    """Withdraws and transfers from one account, and follows each request until it is saved or dead."""

    def __init__(self, crowd, index, key=None):
        super().__init__(crowd, index)
        self.key, self.nonce, self.due, self.polled = key or crowd.workers[index], 0, time.time(), 0
        self.waiting = crowd.open[self.name] = {}
        self.later, self.done = [], []

    def step(self):
        self.due = max(self.due, time.time() - 3)
        if self.crowd.loading and self.due < time.time() and len(self.waiting) < MOST_OPEN:
            self.use_nonce()
            self.nonce += 1
            self.due += self.rng.expovariate(WITHDRAWALS_PER_SECOND / WORKERS / 0.92)
        else:
            time.sleep(0.02)
        while self.later and self.later[0][0] < time.time():
            self.follow(self.later.pop(0)[1])
        if self.polled < time.time() - 1:
            self.polled = time.time()
            self.poll()

    def sign(self, **terms):
        return self.crowd.sign(self.key, self.nonce, **terms)

    def use_nonce(self):
        dice, terms = self.rng.random(), payment(self.rng)
        if dice < 0.01:
            self.send(self.sign(**payment(self.rng), forged=True))
        elif dice < 0.02:
            self.send(self.sign(**{**payment(self.rng), "amount": 10**6 * BTC}))
        elif dice < 0.03 and self.crowd.vault_scripts:
            self.send(self.sign(script=self.rng.choice(self.crowd.vault_scripts), amount=50_000))
        elif dice < 0.05:  # A rival for the nonce.
            self.follow(self.sign(**payment(self.rng)))
        elif dice < 0.07:  # A cancellation that races the withdrawal.
            self.follow(self.sign())

        if dice > 0.99:  # Too low a limit, and then a higher one or a cancellation.
            self.follow(self.sign(**terms, max_fee=TOO_LOW_A_FEE))
            self.later.append((time.time() + 1, self.sign(**terms) if dice > 0.995 else self.sign()))
        elif dice > 0.93:
            self.follow(self.sign(to=self.rng.choice(self.crowd.workers + self.crowd.savers), amount=terms["amount"]))
        else:
            self.follow(self.sign(**terms))

    def send(self, request):
        """Sends a request, and after a timeout sends the same one to other nodes."""
        for _ in range(3):
            status, _ = self.cluster.call(self.pick(), "/requests", request.body, self, 0.5)
            if status not in (0, 429, 503):
                return

    def follow(self, request):
        self.waiting[request.id] = request
        self.send(request)

    def poll(self):
        asked = list(self.waiting.values())[:60] + self.done[-1:] + self.rng.sample(self.done, min(3, len(self.done)))
        lost = []
        for request, status in zip(asked, self.get("/requests/lookup", {"ids": [each.id for each in asked]}) or []):
            if request.id not in self.waiting:
                continue
            if is_saved(status):
                self.done.append(self.waiting.pop(request.id))
                self.crowd.saved.append((time.time(), request))
                if len(self.crowd.first_saved) < 50:
                    self.crowd.first_saved.append(request)
            elif not status or (status["waiting"] or {}).get("cause") == "fee_too_low":  # Its higher limit may not have arrived.
                lost.append(request)
        if lost:
            for request, outcome in zip(lost, self.get("/requests/batch", [each.body for each in lost]) or []):
                error = outcome.get("refused", {})
                if error.get("final") or error.get("code") == "expired":
                    del self.waiting[request.id]
        self.get(f"/accounts/{self.key.text}")


class ForgetfulWorker(Worker):
    """Signs each payment up to three times, under new nonces and by name, and leaves it to the chain to pay it once."""

    def __init__(self, crowd: Crowd, index: int) -> None:
        super().__init__(crowd, index, crowd.forgetful)
        self.seen = [0, 0]

    def pick(self) -> Node:
        while (node := super().pick()) in self.cluster.on_first_release:
            time.sleep(0.01)
        return node

    def step(self) -> None:
        time.sleep(0.3)
        self.poll()
        # The old rules would pay it each time. They have ended once a node of this build has held a roll call.
        if self.crowd.loading and len(self.waiting) < 40 and self.get(f"/accounts/{self.key.text}"):
            terms = {**payment(self.rng), "amount": 10_000, "reference": f"f{self.rng.getrandbits(40)}"}
            ways = [self.with_nonce, self.with_nonce, self.by_name, self.by_name, self.cancellation]
            for way in self.rng.choices(ways, k=self.rng.randint(1, 3)):
                self.follow(way(terms))

    def with_nonce(self, terms: dict[str, object]) -> SimpleNamespace:
        self.nonce += 1
        return self.crowd.sign(self.key, self.nonce - 1, **terms)

    def by_name(self, terms: dict[str, object]) -> SimpleNamespace:
        """The tip is at least 11 blocks above the seal, so the shorter lives are over or about to be."""
        return self.crowd.sign(self.key, None, **terms, last_height=self.seen[0] + self.rng.choice([5, 13, 16, 2880, 2880]))

    def cancellation(self, terms: dict[str, object]) -> SimpleNamespace:
        return self.by_name({"reference": terms["reference"]})


class Watcher(Client):
    """Asks the nodes that a fault has just hit about requests that are known to be saved. It never sends Larkspur-Seen."""

    patience = 0.3

    def __init__(self, crowd, index):
        super().__init__(crowd, index)
        self.seen = None

    def pick(self):
        hit = [node for node in self.cluster.nodes if node.process and (node.touched > time.time() - 12 or node.own_basalt)]
        return self.rng.choice(hit if hit and self.rng.random() < 0.8 else self.cluster.nodes)

    def step(self):
        time.sleep(0.03)
        node, saved, now = self.pick(), self.crowd.saved.copy(), time.time()
        newest = {next((request.id for at, request in reversed(saved) if at < now - age), None) for age in (0, 2, 5, 10, 20)} - {None}
        if self.rng.random() < 0.2:
            self.get("/status", node=node, timeout=self.patience)
        elif newest:
            self.get("/requests/lookup", {"ids": list(newest)}, node, self.patience)


class PatientWatcher(Watcher):
    """Waits long enough to hear what a node says in the end."""

    patience = 4


class DepositWatcher(Watcher):
    """Asks those nodes about deposits that are final, and about payments that still lie at their deposit addresses."""

    def step(self):
        time.sleep(0.05)
        closed = [deposit.txid for deposit in self.crowd.deposits if deposit.closed]
        if txids := self.rng.choice([closed, closed[-10:], self.crowd.unforwarded]):
            self.get(f"/deposits/{self.rng.choice(txids)}")


class PaymentWatcher(Watcher):
    """Waits as long as docs/api.md says for the first report of a new payment, and then at once asks other nodes about it."""

    patience = 30

    def step(self):
        time.sleep(0.2)
        newest = [deposit.txid for deposit in self.crowd.deposits[-30:] if deposit.via == "address"] + self.crowd.unforwarded[-2:]
        if not newest:
            return
        path = f"/deposits/{self.rng.choice(newest)}"
        entries = self.get(path, node=Client.pick(self), timeout=self.patience)
        if any(entry["state"] in ("received", "not_forwarded", "saved") and not entry.get("provisional") for entry in entries or []):
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda node: self.get(path, node=node, timeout=self.patience), [self.pick() for _ in range(4)]))


class Reader(Client):
    def step(self):
        time.sleep(0.3)
        if sets := self.get("/committees"):
            self.crowd.vault_scripts = [each["script"] for each in sets["items"]]
        self.get("/vault")
        self.get(f"/accounts/{self.rng.choice(self.crowd.savers).text}")
        for at, request in reversed(self.crowd.saved.copy()):
            if "reference" in request.body and at < time.time() - 10:
                path = f"/search?reference={request.body['reference']}&account={request.key.text}"
                self.get(path, node=self.rng.choice(self.cluster.followers))
                return


class Depositor(Client):
    """Pays deposit addresses and memos: large and tiny, at once, again and late."""

    def __init__(self, crowd, index):
        super().__init__(crowd, index)
        self.given = {"memo": [], "address": []}
        self.homes = {}

    def guard(self):
        self.crowd.depositors[self.name] = False
        super().guard()

    def step(self):
        time.sleep(0.2)
        if not self.crowd.depositing:
            self.given["address"].clear()
            self.crowd.depositors[self.name] = False
            return
        rng, small = self.rng, self.crowd.small
        via, dice, node = "memo" if rng.random() < 0.35 else "address", rng.random(), self.pick()
        key, amount, limit = rng.choice(self.crowd.savers + self.crowd.workers), int(10 ** rng.uniform(5.5, 7.5)), {}
        if via == "memo":
            reply = self.buried_home(node)
            if rng.random() < 0.2:
                amount = rng.choice([330, 600, 1500, 5000])
        else:
            if dice > 0.96:
                key, amount, limit = (small, 50_000, {"max_fee": 256}) if dice > 0.98 else (small, 1500, {})
            reply = self.get(f"/accounts/{key.text}/deposit-address", limit, node, timeout=3)
        if not reply:
            return
        terms = {name: reply.get(name) for name in ("script", "epoch", "minimum", "copied")}
        offer = SimpleNamespace(key=key, node=node, time=time.time(), **terms)
        if key is not small:
            self.given[via].append(offer)
        if dice < 0.25:
            offer = self.earlier_offer(via)
            if via == "address" and rng.random() < 1 / 3:
                amount = 6000
        self.pay(via, offer, amount)

    def buried_home(self, node):
        """No node gives out an address for memos, so this takes the newest that it saw hold the baton six blocks ago."""
        vault, height = self.get("/vault", node=node), self.cluster.rpc("getblockcount")
        if not vault or height is None:
            return None
        home = next(address for address in vault["addresses"] if address["role"] == "current")
        self.homes.setdefault(home["epoch"], (height + 5 if home["epoch"] else 0, home))
        buried = [address for epoch, (since, address) in sorted(self.homes.items()) if since <= height and epoch <= home["epoch"]]
        return buried[-1] if buried else None

    def earlier_offer(self, via):
        """For a memo it may be of any age, and otherwise it is of one of the last three sets."""
        epochs = sorted({offer.epoch for offer in self.given[via]})[0 if via == "memo" else -3 :]
        return self.rng.choice([offer for offer in self.given[via] if offer.epoch in epochs])

    def pay(self, via, offer, amount):
        outs = [(amount, offer.script)]
        if via == "memo":
            outs.append((0, memo_script([(unhex(offer.key.hex), amount)]).hex()))
        if not (txid := self.cluster.pay(*outs)):
            return
        small = offer.key is self.crowd.small
        good = via == "memo" or (not small and amount >= offer.minimum)
        terms = dict(account=offer.key.hex, amount=amount, script=offer.script, epoch=offer.epoch)
        self.cluster.log("deposit", txid=txid, via=via, **terms, good=good, node=offer.node.name)
        if small:
            self.crowd.unforwarded.append(txid)
        elif amount > 5000:
            self.crowd.deposits.append(SimpleNamespace(txid=txid, via=via, offer=offer, good=good, closed=False))


class DepositFollower(Client):
    """Follows each deposit until it is final. It announces one only if its node has lost its disk, and had not copied the address."""

    def step(self):
        time.sleep(0.5)
        for deposit in [each for each in self.crowd.deposits if not each.closed]:
            time.sleep(0.02)
            if not self.crowd.running:
                return
            entries = self.announce(deposit) if self.may_be_lost(deposit) else self.get(f"/deposits/{deposit.txid}")
            deposit.closed = any(entry["final"] or entry["state"] == "not_forwarded" for entry in entries or [])

    def may_be_lost(self, deposit):
        offer = deposit.offer
        return deposit.via == "address" and not offer.copied and offer.node.disk_lost > offer.time - 1

    def announce(self, deposit):
        return self.get("/deposits", {"txid": deposit.txid, "account": deposit.offer.key.text})


class Announcer(DepositFollower):
    """Announces those same deposits until a node has taken each. After an outage, the follower can need minutes to reach them."""

    def __init__(self, crowd, index):
        super().__init__(crowd, index)
        self.taken = set()

    def step(self):
        time.sleep(0.5)
        for deposit in [each for each in self.crowd.deposits if not each.closed and each.txid not in self.taken and self.may_be_lost(each)]:
            if self.announce(deposit):
                self.taken.add(deposit.txid)


HIGH_FEE = ["--max-fee", "200000sat", "--allow-high-fee"]


class WalletUser(Client):
    """Runs `wallet withdraw`, often kills it, and runs it again at any node, often with a higher limit, until it reports success."""

    account = 0

    @property
    def is_on_release(self):
        """Whether the wallet is a release's, which has no `--new` and pays without a reference."""
        return self.cluster.binary != self.cluster.current

    def step(self):
        if not self.crowd.loading:
            return time.sleep(0.5)
        self.order(self.crowd.wallets[self.account], self.rng.randrange(10**4, 10**5))
        self.crowd.open[self.name] = {"withdrawal": self.script}
        self.withdraw()
        if self.crowd.running:
            self.crowd.open[self.name] = {}

    def order(self, key, amount):
        """Decides on one withdrawal, to a new recipient. With no amount it is `withdraw all`."""
        self.key, program = key, self.rng.randbytes(20)
        self.script, self.terms = "0014" + program.hex(), [f"{amount}sat" if amount else "all", bech32.encode("bcrt", 0, program)]
        self.cluster.log("wallet", script=self.script, amount=amount, account=key.hex)

    def withdraw(self):
        if self.rng.random() < 0.5:
            return self.insist("home")
        # The first limit is near the fee, so the request may be refused, wait, or be recorded just before the next run.
        if not self.run("home", "--max-fee", f"{self.rng.choice([200, 400, 800, 1600])}sat"):
            self.insist("home", *HIGH_FEE)

    def insist(self, machine, *options):
        while self.crowd.running and not self.run(machine, *options):
            time.sleep(0.2)

    def run(self, machine, *options, patience=None):
        """Runs the command once, and says whether it reported success. A restored machine has nothing but the key, and is never told that the payment is new."""
        folder = self.cluster.out / "wallets" / f"{self.key.hex[:16]}-{machine}"
        if machine == "restored":
            shutil.rmtree(folder, ignore_errors=True)
        if not folder.exists():
            folder.mkdir(parents=True)
            self.key.save(folder / "wallet.key")
        node, patience = self.pick(), patience or self.rng.choice([0.01, 0.03, 0.1, 1, 4, 15])
        name = [] if "--reference" in options or machine == "restored" or self.is_on_release else ["--new"]
        command = ["wallet", "withdraw", *self.terms, *options, *name, "--wait", "--key", folder / "wallet.key", "--node", node.url]
        code, said = self.cluster.cli(*command, timeout=patience)
        self.cluster.log(
            "wallet_run", script=self.script, machine=machine, options=options, node=node.name, code=code, said=str(said)[:300]
        )
        self.said = str(said)
        # The wallet cannot tell this retry from a second payment, so it names the first, and the user follows that. `wallet_once` judges it.
        if first := re.search(r"larkspur wallet status (\w{64}) --wait`, after which --new", self.said):
            command = ["wallet", "status", first[1], "--wait", "--key", folder / "wallet.key", "--node", node.url]
            code, said = self.cluster.cli(*command, timeout=patience)
            self.cluster.log("wallet_followed", script=self.script, id=first[1], node=node.name, code=code, said=said)
        return isinstance(said, dict) and "state" in said


class ReferenceUser(WalletUser):
    """Gives each payment a reference, and runs its command on restored wallets too, even after it has succeeded."""

    account = 1

    def withdraw(self):
        options = ["--reference", f"order-{self.script[-12:]}", *HIGH_FEE]
        for _ in range(3):
            self.run(self.rng.choice(["home", "restored"]), *options)
        self.insist("home", *options)
        self.run("restored", *options)


class RestoredUser(WalletUser):
    """Has the wallet make a reference up. It runs its command again on restored wallets too, with that reference once it was shown one."""

    account = 2

    def withdraw(self):
        fee, reference = HIGH_FEE, []
        while self.crowd.running:
            # After the upgrade, a payment without a reference can be finished only on the machine that began it.
            machine = "home" if self.is_on_release else self.rng.choice(["home", "restored"])
            if self.run(machine, *fee, *(reference if machine == "restored" else [])):
                return
            time.sleep(0.2)
            if shown := re.search(r"its reference is (\S+)\n", self.said):
                reference = ["--reference", shown[1]]


class Listener(Client):
    """Reads the event stream, and resumes it at another node every few seconds."""

    cursor = "0-0-0"

    def step(self):
        time.sleep(0.1)
        node, link, heard = self.pick(), None, []
        try:
            link = connect(node.api, 1.5)
            if self.seen:
                link.request("GET", "/v1/events", headers={"Last-Event-ID": self.cursor})
            else:
                link.request("GET", f"/v1/events?cursor={self.cursor}")
            answer = link.getresponse()
            if answer.status == 200:
                self.read(node, answer, heard)
        except (OSError, ValueError, HTTPException):
            pass  # The node has gone, perhaps in the middle of a line.
        finally:
            if link:
                link.close()
        # A listener that waited for the record's lock at each event would fall minutes behind.
        self.cluster.log_all("event", heard)
        if heard:
            self.crowd.cursors[self.name] = self.cursor

    def read(self, node, lines, heard):
        opened, fields = time.time(), {}
        for line in lines:
            if line != b"\n":
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()
                continue
            if node.hostile or not self.crowd.running or time.time() > opened + 5:
                return
            event, self.cursor, fields = json.loads(fields.get("data", "{}")), fields.get("id", self.cursor), {}
            if event.get("event") in ("saved", "paid", "confirmed"):
                withdrawal = event["withdrawal"]
                told = dict(event=event["event"], id=event["id"], seq=withdrawal["seq"], txid=(withdrawal["payment"] or {}).get("txid"))
                heard.append(dict(t=time.time(), client=self.name, node=node.name, **told))
