"""What the acts share: asking the network how it stands, choosing victims, and the calm that follows each act."""

import time
from concurrent.futures import ThreadPoolExecutor

from basalt_format import weight_of
from cluster import EPOCH_BLOCKS, MARKET_RATE, SHARES

STRANGER = "0014" + "11" * 20
STRANGER_ADDRESS = "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c"


def until(seconds, condition, step=0.2):
    """The first true result of `condition`, or its last one."""
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(step)
    return result


def stops_payments(act):
    """Marks an act that may take away a quorum or Basalt. Only such an act can excuse a late recycle, and only once it has done so."""
    act.stops_payments = True
    return act


def exercises(*checks):
    """Names the checks that an act is played for. A run of it does not pass if one of them finds nothing to examine."""

    def mark(act):
        act.checks = checks
        return act

    return mark


class Stage:
    def __init__(self, cluster, crowd, rng):
        self.cluster, self.crowd, self.rng = cluster, crowd, rng
        self.unused_guests = list(crowd.guests)
        # A signer set whose control blocks are known, so that thefts from it can be signed.
        self.theft_target = None
        # The transactions that took payments from deposit addresses.
        self.deposit_thefts = []
        # Spenders' requests that every node must refuse, each with its sender.
        self.doomed = []

    def needs(self, condition, what):
        """Returns the condition. If that is false, the act has not staged what it is for, and the run cannot pass."""
        if not condition:
            self.cluster.log("unstaged", what=what)
            print(f"    {self.cluster.out.name} LACKS {what}", flush=True)
        return condition

    # How the network stands

    def up(self, nodes=None):
        return [node for node in nodes or self.cluster.nodes if node.process and not node.paused and not node.hostile]

    def status(self, node):
        return self.cluster.get(node, "/status", timeout=5) or {}

    def statuses(self, nodes):
        with ThreadPoolExecutor(len(nodes) or 1) as pool:
            return list(pool.map(self.status, nodes))

    def count(self, state):
        """How many withdrawals have reached that state, by the node that knows of most."""
        nodes = self.up(self.cluster.followers + self.cluster.devices)[:5]
        statuses = self.needs(until(30, lambda: list(filter(None, self.statuses(nodes)))), "a node that counts its withdrawals")
        return max((status["withdrawals"][state] for status in statuses), default=0)

    def ask(self, path):
        """The first good answer of any running node."""
        return until(30, lambda: next(filter(None, (self.cluster.get(node, path, timeout=5) for node in self.up()[::-1])), None))

    def sets(self):
        return self.ask("/committees?limit=1000")["items"]

    def office(self):
        return self.sets()[-1]

    def baton_epoch(self):
        return next(address["epoch"] for address in self.ask("/vault")["addresses"] if address["role"] == "current")

    # Victims

    def seated(self):
        """The devices in office, by seat."""
        return [self.cluster.by_key[key] for key in self.office()["devices"]]

    def devices(self, count):
        return self.rng.sample(self.seated(), count)

    def committee(self):
        return [(self.cluster.by_key[member["key"]], member["weight"]) for member in self.office()["members"]]

    def draw(self, weighted, low, high, sizes):
        for _ in range(10**5):
            some = self.rng.sample(weighted, min(len(weighted), self.rng.choice(sizes)))
            if low <= weight_of(some) / weight_of(weighted) < high:
                return [node for node, _ in some]
        raise RuntimeError(f"no nodes have between {low} and {high} of the weight")

    def members(self, low, high, sizes=range(1, 20)):
        """Some members in office whose share of the weight is in that range."""
        return self.draw(self.committee(), low, high, sizes)

    def producers(self, low, high):
        """Some producers whose share of the hashrate is in that range."""
        return self.draw(list(zip(self.cluster.producers, SHARES)), low, high, range(3, 18))

    # Time

    def mine(self, blocks=1, pause=0.0):
        for _ in range(blocks):
            self.cluster.control("mine", blocks=1)
            time.sleep(pause)

    def mine_to(self, height):
        end = time.time() + 600
        while (left := height - (self.cluster.rpc("getblockcount") or 0)) > 0 and time.time() < end:
            self.cluster.control("mine", blocks=min(left, 50))

    def mine_until(self, seconds, condition, pause=1.0):
        def after_a_block():
            self.mine(pause=pause)
            return condition()

        return until(seconds, after_a_block)

    def at(self, offset):
        """Waits until the tip is that far from an epoch's boundary."""

        def is_there():
            tip = self.status(self.cluster.followers[0]).get("tip", {}).get("height", 0)
            return (tip - offset) % EPOCH_BLOCKS < 3

        self.needs(until(120, is_there, 0.1), f"a tip {offset} blocks from a boundary")

    def pays(self, seconds):
        """Whether a withdrawal that is yet to be recorded gets paid within that time."""
        recorded = self.count("recorded")

        def is_paid():
            if self.count("accepted") > recorded:
                self.mine(pause=0.3)
            return self.count("paid") > recorded

        return until(seconds, is_paid)

    def drain_deposits(self):
        """Stops the depositors, and gives the payments that are under way time to be forwarded while their addresses are good."""

        def is_unspent(deposit):
            # With the mempool Basalt shows a payment that is not mined yet, and without it one whose forward is not.
            outputs = (self.cluster.rpc("gettxout", deposit.txid, 0, with_mempool) for with_mempool in (True, False))
            return deposit.good and deposit.via == "address" and not deposit.closed and any(outputs)

        crowd = self.crowd
        crowd.depositing = False
        crowd.depositors = dict.fromkeys(crowd.depositors, True)
        self.mine_until(60, lambda: not any(crowd.depositors.values()) and not any(map(is_unspent, crowd.deposits)))
        if self.needs(not any(crowd.depositors.values()), "depositors that have stopped"):
            left = [each.txid for each in crowd.deposits if is_unspent(each)]
            self.cluster.note("forwarded_in_the_calm", not left, f"{len(left)} payments had no mined forward after 60 s, such as {left[:3]}")

    # The calm

    def mend(self):
        cluster = self.cluster
        cluster.fault("resume", [each for each in [*cluster.nodes, *cluster.signers, cluster.basalt] if each.paused])
        cluster.split([])
        altered = [node for node in cluster.nodes if node.hostile or node.refuses or node.own_basalt]
        crashed = [node for node in cluster.nodes + cluster.signers if node.process and node.process.poll() is not None]
        cluster.fault("kill", altered + crashed)
        for node in altered:
            node.refuses, node.own_basalt = False, None
        cluster.kill(cluster.stalled_basalt)
        cluster.fault("start", [each for each in [cluster.basalt, *cluster.nodes] if not each.process])
        cluster.fault("start", [signer for signer in cluster.signers if not signer.process])
        until(10, lambda: cluster.rpc("getblockcount") is not None)
        cluster.control("market_rate", sat_per_vb=MARKET_RATE)
        cluster.control("resume")

    def unready(self, nodes, seconds):
        """Those of the nodes that have not been ready within that time."""
        end = time.time() + seconds
        while nodes and time.time() < end:
            nodes = [node for node, status in zip(nodes, self.statuses(nodes)) if status.get("sync_state") != "ready"]
            time.sleep(0.2)
        return nodes

    def cold(self, devices, seconds):
        """Those of the devices that have not become warm within that time."""

        def still_cold():
            return [device for device in devices if device.rejoining().get("cold")]

        until(seconds, lambda: not still_cold())
        return still_cold()

    def explain(self, nodes):
        return {node.name: [self.status(node).get(field) for field in ("sync_state", "reason", "delay", "alarms")] for node in nodes[:2]}

    def calm(self, after):
        """Mends every fault, and demands that every node becomes ready and that payments go on."""
        self.mend()
        began = time.time()
        late = self.unready(self.cluster.nodes, 120)
        late = late or self.cold(self.cluster.devices, began + 120 - time.time())
        self.cluster.log("ready")
        paid = not late and self.pays(120)
        text = f"after {after}: {time.time() - began:.0f} s"
        if not paid:
            text += f", {len(late)} nodes not ready, {self.explain(late or self.cluster.devices)}"
        return self.cluster.note("resumes", paid, text)
