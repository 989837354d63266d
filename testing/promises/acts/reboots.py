"""Acts in which machines lose their memory, so that their devices start cold. Operators step in only where the members forget too."""

import time

from basalt_format import EMERGENCY_THRESHOLD, SEATS, THRESHOLD
from cluster import EPOCH_BLOCKS, Node
from stage import Stage, stops_payments, until

from .disks import come_back, forget_seals, stop_basalt

WARM_ENOUGH = SEATS - EMERGENCY_THRESHOLD + 1


def rolling_reboot(stage: Stage) -> None:
    """Nine devices reboot, three at a time. In each wave one keeps its disk, one gets an old one and one an empty one."""
    cluster, devices = stage.cluster, stage.devices(9)
    cluster.fault("snapshot", devices[1::3])
    for wave in (devices[first : first + 3] for first in range(0, len(devices), 3)):
        power_off(stage, wave)
        cluster.fault("old_disk", wave[1:2])
        cluster.fault("wipe", wave[2:])
        cluster.fault("start", wave)
        late = stage.unready(wave, 120) or stage.cold(wave, 60)
        cluster.note("restarts_unaided", not late, f"rebooted devices beside twelve warm ones: {stage.explain(late)}")


@stops_payments
def restored_machines(stage: Stage) -> None:
    """As `old_disks`, but those machines reboot too."""
    forget_seals(stage, "old_disk", rebooted=True)


@stops_payments
def new_machines(stage: Stage) -> None:
    """As `empty_disks`, but those machines reboot too."""
    forget_seals(stage, "wipe", rebooted=True)


@stops_payments
def cold_power_cut(stage: Stage) -> None:
    """Every device reboots, and only eleven come back. They need no operator, unless some node still runs the last release."""
    cluster, back = stage.cluster, stage.devices(THRESHOLD)

    def can_vouch() -> bool:
        members = stage.committee()
        doubting = sum(weight for node, weight in members if node.rejoining().get("in_doubt"))
        return 6 * doubting <= sum(weight for _, weight in members)

    until(120, can_vouch)
    power_off(stage, cluster.devices)
    time.sleep(2)
    cluster.fault("start", back)
    if cluster.on_release:
        confirm(stage, back[:WARM_ENOUGH])
        expect_payments(stage, back)
    else:
        cluster.log("fault", do="members_vouch", nodes=[device.name for device in back])
        late = stage.unready(back, 120) or stage.cold(back, 60)
        cluster.note("restarts_unaided", not late and stage.pays(60), f"payments after a power cut: {stage.explain(late or back)}")


@stops_payments
def cold_blackout(stage: Stage) -> None:
    """As `blackout`, but every machine reboots, and seven devices are among those with old or empty disks. The other eight are confirmed."""
    cluster, devices = stage.cluster, stage.devices(SEATS)
    intact, touched = devices[:WARM_ENOUGH], devices[WARM_ENOUGH:] + stage.rng.sample(cluster.producers, 4)
    cluster.fault("snapshot", touched[::2])
    stage.at(stage.rng.randint(10, 20))
    cluster.fault("kill", [cluster.basalt])
    power_off(stage, cluster.nodes)
    cluster.fault("old_disk", touched[::2])
    cluster.fault("wipe", touched[1::2])
    cluster.fault("start", [cluster.basalt, *cluster.nodes])
    confirm(stage, intact)
    expect_payments(stage, devices)


@stops_payments
def restored_quorum(stage: Stage) -> None:
    """Four devices miss some seals. All who signed them are restored whole, and meet those four. Only the override can end their wait."""
    cluster, devices = stage.cluster, stage.devices(SEATS)
    laggards, signers = devices[THRESHOLD:], devices[:THRESHOLD]
    restored = signers + stage.members(0.6, 0.75)
    stop_basalt(stage)
    cluster.fault("snapshot", restored)
    cluster.split(laggards)
    time.sleep(8)
    come_back(cluster, restored, "old_disk", laggards + restored, rebooted=True)
    cluster.split([])
    newest = max(filter(None, stage.statuses(stage.up())), key=lambda status: status["seal_number"])
    chosen = signers[: WARM_ENOUGH - len(laggards)]
    cluster.log("fault", do="override", nodes=[device.name for device in chosen])
    for device in chosen:
        by_block = {"block": newest["sealed"], "without_members": True}
        named = {"newest_seal": newest["seal_number"]} if device in cluster.on_release else by_block
        device.operate("/v1/operator/rejoining", named)
    expect_payments(stage, devices)


@stops_payments
def cold_emergency(stage: Stage) -> None:
    """Only eight devices are left after the deadline, and one of their machines is replaced. They must pay with no operator."""
    cluster = stage.cluster
    stage.drain_deposits()
    stage.at(EPOCH_BLOCKS // 2)
    deadline, devices = stage.office()["deadline"], stage.devices(SEATS)
    replaced = devices[:1]
    cluster.control("pause")
    cluster.fault("kill", devices[EMERGENCY_THRESHOLD:])
    stage.mine_to(deadline + 1)
    cluster.note("emergency_pays", stage.pays(60), "payments by eight devices after the deadline")
    power_off(stage, replaced)
    cluster.fault("wipe", replaced)
    cluster.fault("start", replaced)
    recorded = stage.count("recorded")
    paid = stage.mine_until(120, lambda: stage.count("paid") > recorded, pause=2)
    cluster.note("emergency_pays", paid, f"payments that need a replaced machine: {stage.explain(replaced)}")
    stage.mine(8, pause=1)


def power_off(stage: Stage, nodes: list[Node]) -> None:
    stage.cluster.fault("kill", nodes)
    stage.cluster.fault("reboot", nodes)


def confirm(stage: Stage, devices: list[Node]) -> None:
    """Once every one of these devices has asked for it, their operators run the command."""
    cluster, command = stage.cluster, ["device", "confirm-disk"]

    def all_ask() -> bool:
        return all(" ".join(command) in (status.get("reason") or "") for status in stage.statuses(devices))

    cluster.note("operators_end_the_wait", until(60, all_ask), f"cold devices name the command: {stage.explain(devices)}")
    cluster.log("fault", do="confirm_disk", nodes=[device.name for device in devices])
    for device in devices:
        code, said = cluster.cli(*command, *device.operator_options)
        cluster.note("operators_end_the_wait", code == 0, f"confirming {device.name}: {said}")


def expect_payments(stage: Stage, devices: list[Node]) -> None:
    late = stage.unready(devices, 120) or stage.cold(devices, 60)
    is_paid = not late and stage.pays(60)
    stage.cluster.note("operators_end_the_wait", is_paid, f"payments once eight devices are warm: {stage.explain(late or devices)}")
