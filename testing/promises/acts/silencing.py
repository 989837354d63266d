"""Acts for long epochs, in which producers are silenced or leave."""

from typing import Any

from cluster import SHARES
from stage import Stage, until

# Both lists leave out the largest producer, which is the one that would gain. They have 16% and 37% of the hashrate.
FEW, MANY = [3, 5], [3, 5, 2, 6, 8]


def next_election(stage: Stage) -> dict[str, Any]:
    def closed() -> dict[str, Any]:
        return stage.status(stage.cluster.followers[0]).get("election_rates", {}).get("closed") or {"epoch": 0}

    last = closed()["epoch"]
    until(400, lambda: closed()["epoch"] > last, step=0.5)
    return closed()


def silenced_producers(stage: Stage) -> None:
    """A sixth of the hashrate is kept out of one election, and over a third out of the next. It needs `--part elections`."""
    for ranks in (FEW, MANY):
        stage.cluster.split([stage.cluster.producers[rank] for rank in ranks])
        stage.cluster.log("silenced", epoch=next_election(stage)["epoch"])


def self_vote(stage: Stage) -> None:
    """That third then leaves. No operator does anything, so the members' nodes must vote by themselves, and not too soon."""
    cluster = stage.cluster

    def set_hashrate(share: float) -> None:
        for rig in MANY:
            steer = {"do": "steer", "rig": rig, "hashrate": int(SHARES[rig] * share * 10**9), "target": None}
            cluster.producers[rig].operate("/test/fault", steer)
        cluster.log("fault", do="hashrate", nodes=[cluster.producers[rig].name for rig in MANY], share=share)

    set_hashrate(0)
    resumed = any(not next_election(stage).get("void", True) for _ in range(3))
    objections = [(node.operate("/v1/election").get("void") or {}).get("objection") for node in cluster.producers[:2]]
    cluster.note("votes_lower_the_rate", resumed, f"elections after a third of the hashrate has left: {objections}")
    set_hashrate(1)
