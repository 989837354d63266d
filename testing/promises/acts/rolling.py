"""The act that takes a network from release 0.3.0 to this build and to the newest rules, while it goes on paying."""

import time

from stage import Stage, exercises, until

from .amending import approve
from .deposits import passes_readyz
from .upgrading import leave_the_release

RULES = 4


@exercises("releases_mix")
def rolling_upgrade(stage: Stage) -> None:
    """Nodes leave release 0.3.0 one at a time, in any order, and their operators then amend the rules. It needs --previous."""
    cluster, nodes = stage.cluster, stage.rng.sample(stage.cluster.nodes, len(stage.cluster.nodes))
    stage.needs(stage.pays(60), "a release that pays")
    cluster.on_release.remove(cluster.basalt)
    cluster.restart([cluster.basalt])
    for count, node in enumerate(nodes, 1):
        leave_the_release(stage, [node])
        cluster.fault("start", [node])
        passed = until(120, lambda node=node: passes_readyz(node), step=0.05)
        cluster.log("readyz", node=node.name, passed=passed, cold=node.rejoining().get("cold"))
        if count % 10 == 0 and count < len(nodes):
            since, recorded = time.time(), stage.count("recorded")
            stage.pays(60)
            cluster.log("mixed", since=since, upgraded=count, recorded=recorded)
    cluster.binary = cluster.current
    approve(stage, stage.seated() + [node for node, _ in stage.committee()], "--rules", RULES)
    in_force = stage.mine_until(120, lambda: stage.ask("/amendments")["rules"] == RULES, pause=3)
    cluster.note("amended_by_both", in_force, f"every signer's operator approved the rules: {stage.ask('/amendments')}")
