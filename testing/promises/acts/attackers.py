"""Acts with hostile signers and strangers."""

import subprocess
import sys
import time
from pathlib import Path

from cluster import fetch
from encoding import BTC
from stage import stops_payments

# docs/security.md allows the peers 256 MiB, and the API 64 MiB.
MOST_GROWTH = (256 + 64) * 2**20


def flood(stage):
    """A stranger floods the API and the peers' port of two devices and a producer, of which one restarts meanwhile."""
    cluster = stage.cluster
    targets = stage.devices(2) + stage.rng.sample(cluster.producers, 1)
    before = {node: node.memory() for node in targets[1:]}
    peak = dict(before)
    command = [sys.executable, Path(__file__).parent.parent / "flood.py", *(f"{node.api}:{node.p2p}" for node in targets)]
    with subprocess.Popen(command, stdin=subprocess.PIPE):
        cluster.log("fault", do="flood", nodes=[node.name for node in targets])
        for second in range(20):
            time.sleep(1)
            if second == 5:
                cluster.restart(targets[:1])
            for node in before:
                cluster.log("probe", check="operator_in_a_flood", node=node.name, status=fetch(node.operator, "/v1/status", timeout=5)[0])
            peak = {node: max(most, node.memory()) for node, most in peak.items()}
        cluster.note("bounded_delays", stage.pays(60), "payments during a flood")
    for node in before:
        growth = peak[node] - before[node]
        cluster.note("bounded_memory", growth < MOST_GROWTH, f"{node.name} grew by {growth >> 20} MiB in a flood")


def hostile_minority(stage):
    """Four devices and up to a quarter of the weight lie, fork and try to steal."""
    hostile = stage.devices(4) + stage.members(0.12, 0.25)
    stage.cluster.fault("compromise", hostile)
    stage.mine(4, pause=3)
    paid = stage.pays(120)
    stage.cluster.note(
        "bounded_delays", paid, f"payments while {[node.name for node in hostile]} are hostile: {stage.explain(stage.cluster.followers)}"
    )


def fee_spike(stage):
    """With a large reserve, the market nears the fee cap while four hostile devices burn what they may."""
    cluster = stage.cluster
    stage.drain_deposits()
    cluster.pay((20 * BTC, stage.office()["script"]))
    stage.mine(8, pause=0.4)
    cluster.fault("compromise", stage.devices(4))
    cluster.control("market_rate", sat_per_vb=900)
    stage.mine(30, pause=1.2)
    stage.mend()
    stage.mine(10, pause=1.5)  # The posted price falls only once a cheap payout is buried.


@stops_payments
def hostile_devices(stage):
    """Every device is compromised."""
    stage.cluster.fault("compromise", stage.cluster.devices)
    for _ in range(2):
        time.sleep(6)
        stage.mine()
