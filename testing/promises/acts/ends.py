"""The start and the end of every run."""

import json
import time

from cluster import bearer, fetch
from exchange import Bookkeeper, Cashier
from inspectors import Accountant, DepositListener, Historian, Prober, Prover
from payers import ColdPayer, ListPayer
from stage import until

from .theft import try_thefts


def begin(stage):
    """Starts the network with 300 small UTXOs and its clients, and knocks at the operator's routes."""
    cluster, node = stage.cluster, stage.cluster.nodes[0]
    cluster.fault("start", [cluster.basalt, *cluster.nodes])
    stage.unready(cluster.nodes, 120)
    cluster.pay(*[(50_000, stage.office()["script"])] * 300)
    stage.crowd.start(cluster, [Cashier, Bookkeeper, ListPayer, ColdPayer, Prover, Accountant, Historian, Prober, DepositListener])
    for port, token, expected in ((node.operator, "wrong", 401), (node.api, node.cookie(), 404)):
        for route, body in (("approval", None), ("vote", {"keep": 1}), ("recovery", {"most": 1}), ("rejoining", {"newest_seal": 0})):
            status, reply, _ = fetch(port, "/v1/operator/" + route, body, bearer(token), timeout=5)
            absent = route == "rejoining" and status == 404  # An older build lacks that route.
            cluster.note("operator_only", status == expected or absent, f"{route} answered {status}, and not {expected}: {reply}")


def drop_index(stage):
    """The followers keep the search index only early in the run and at its end. In between it would need a faster disk than test machines have."""
    stage.cluster.keeps_index = False
    stage.cluster.restart(stage.cluster.followers)


def end(stage):
    """Stops the load, lets the network finish its work, and collects both chains."""
    cluster, crowd = stage.cluster, stage.crowd
    crowd.loading = crowd.depositing = False
    cluster.keeps_index = True
    cluster.restart(cluster.followers)
    settle(stage)
    crowd.running = False
    for node in cluster.nodes:
        cluster.call(node, "/committees")
        cluster.call(node, "/status")
    signers = [node for node in stage.up(cluster.devices + cluster.producers) if not node.prunes and not node.relays]
    heights = [status["sealed"]["height"] if status.get("sync_state") == "ready" else 0 for status in stage.statuses(signers)]
    source = signers[heights.index(max(heights))]
    chains = {"vault": vault(stage), "t": time.time(), "larkspur": larkspur_blocks(source), "basalt": cluster.basalt_blocks()}
    cluster.note("harness", chains["larkspur"], "no node served its blocks, so the verdicts that need the final chain mean nothing")
    chains["hints"] = audit(cluster, [source, *signers[:3]], stage.deposit_thefts)
    (cluster.out / "chains.json").write_text(json.dumps(chains))
    if max(heights):
        try_thefts(stage)


def vault(stage):
    answers = (stage.cluster.get(node, "/vault") for node in stage.up()[::-1])
    return next(filter(None, answers), {"addresses": []})


def settle(stage):
    """Allows two more handovers, after which nothing may be left at an old address."""
    cluster, crowd, holders = stage.cluster, stage.crowd, set()

    def handed_over_twice():
        holders.update(address["epoch"] for address in vault(stage)["addresses"] if address["role"] == "current")
        return len(holders) > 2

    stage.mine(pause=1)
    stage.mine_until(120, handed_over_twice)
    stage.mine_until(40, lambda: not any(crowd.open.values()) and stage.count("confirmed") == stage.count("recorded"))
    still_open = {name: len(requests) for name, requests in crowd.open.items() if requests}
    cluster.note("resumes", not still_open, f"requests still open at the end: {still_open}")
    stage.mine(8, pause=1)
    cluster.control("pause")
    time.sleep(6)
    until(20, lambda: {count for id in crowd.cursors.values() for count in id.split("-")[:3]} == {str(stage.count("recorded"))})


def larkspur_blocks(node):
    blocks = []

    def next_page():
        status, page, _ = fetch(node.api, f"/v1/blocks/raw?from={len(blocks) + 1}&limit=100", timeout=20)
        return page if status == 200 else {}

    while items := until(30, next_page).get("items"):
        blocks += [item["hex"] for item in items]
    return blocks


def audit(cluster, nodes, thefts):
    """Runs `larkspur audit`, and returns who it says has signed each transaction. It must pass, or name the first of the staged `thefts` and nothing else."""
    for node in nodes:
        servers = ["--node", node.url, "--basalt", f"127.0.0.1:{cluster.basalt.api}"]
        code, said = cluster.cli("audit", "--signers", "--genesis", "genesis.json", *servers, timeout=300)
        if code != 1:  # That code means that it could not finish.
            break
    findings = {name: value for name, value in said.items() if name != "signed"} if isinstance(said, dict) else said
    passes = code == 0 or (code == 5 and said["up_to_date_by"] == "devices_word")  # Only in an emergency without seals.
    is_right = code == 3 and thefts[0] in said["finding"] and said["besides"] is None if thefts else passes
    cluster.note("audit", is_right, f"exit {code}: {str(findings)[:1500]}")
    return said.get("signed", []) if isinstance(said, dict) else []
