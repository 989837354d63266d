"""The act in which operators pause their signers."""

import time

from cluster import Node
from stage import Stage, stops_payments, until


def order(stage: Stage, verb: str, nodes: list[Node]) -> None:
    """A pause counts from when the last signer has it, and ends when the first is told to resume."""
    cluster, names = stage.cluster, [node.name for node in nodes]
    if verb == "resume":
        cluster.log("fault", do="operator_resume", nodes=names)
    for node in nodes:
        until(30, lambda node=node: "seconds_left" in node.operate("/v1/operator/pause"))
        cluster.command("pause_lasts", "signer", verb, *node.operator_options, node=node.name)
    if verb == "pause":
        cluster.log("fault", do="operator_pause", nodes=names)


@stops_payments
def operators_pause(stage: Stage) -> None:
    """Operators pause four devices, and then a fifth. One restarts, one loses its disk and one reboots. Later most of the weight pauses."""
    cluster, devices = stage.cluster, stage.devices(5)
    order(stage, "pause", devices[:4])
    cluster.note("tolerates", stage.pays(40), "payments while four devices are paused by their operators")
    order(stage, "pause", devices[4:])
    cluster.fault("kill", devices[:3])
    cluster.fault("wipe", devices[1:2])
    cluster.fault("reboot", devices[2:3])
    cluster.fault("start", devices[:3])
    time.sleep(10)
    order(stage, "status", devices)
    order(stage, "resume", devices)
    stage.calm("the pause of five devices")

    members = stage.members(0.7, 0.85)
    order(stage, "pause", members)
    cluster.restart(members[:3])
    time.sleep(8)
    order(stage, "status", members)
    order(stage, "resume", members)
