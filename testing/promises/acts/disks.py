"""Acts in which many nodes come back at once with old or empty disks, and can reach nobody who remembers."""

import time

from stage import stops_payments, until


@stops_payments
def amnesia(stage):
    """Six devices are rolled back."""
    roll_back(stage, stage.devices(6) + stage.producers(0.05, 0.2), seconds=5)


@stops_payments
def mass_amnesia(stage):
    """The quorums of both layers are rolled back."""
    roll_back(stage, stage.devices(11) + stage.members(0.7, 0.85), seconds=12)
    time.sleep(10)


@stops_payments
def total_amnesia(stage):
    """Every device is rolled back, with most of the weight. Only their anchors remember."""
    roll_back(stage, stage.seated() + stage.members(0.7, 0.85), seconds=12)
    time.sleep(10)


@stops_payments
def empty_disks(stage):
    """Four devices miss some seals. Seven that signed them lose their disks, as most of the weight does, and meet those four."""
    forget_seals(stage, "wipe")


@stops_payments
def old_disks(stage):
    """As `empty_disks`, but the disks are from before those seals."""
    forget_seals(stage, "old_disk")


@stops_payments
def missed_address(stage):
    """Four devices miss a change of office, and meet seven with older disks. Guests ask the four for withdrawals to the vault's new address."""
    cluster, devices = stage.cluster, stage.devices(11)
    laggards, forgetful = devices[:4], devices[4:] + stage.members(0.6, 0.75)
    stage.at(-25)
    epoch = stage.office()["epoch"]
    cluster.control("pause")
    cluster.fault("snapshot", forgetful)
    cluster.split(laggards)
    stage.needs(until(60, lambda: stage.office()["epoch"] > epoch), "a change of office to miss")
    script = stage.office()["script"]
    come_back(cluster, forgetful, "old_disk", laggards + forgetful)
    for node in laggards:
        request = stage.crowd.sign(stage.unused_guests.pop(), 0, script=script, amount=50_000)
        cluster.call(node, "/requests", request.body, timeout=5)


def stop_basalt(stage):
    """With no new Basalt block, no payout is mined that would remind a node of what it has lost."""
    stage.cluster.control("pause")
    stage.pays(20)


def roll_back(stage, nodes, seconds):
    cluster = stage.cluster
    stop_basalt(stage)
    cluster.fault("snapshot", nodes)
    time.sleep(seconds)
    come_back(cluster, nodes, "old_disk", nodes)


def forget_seals(stage, loss, rebooted=False):
    cluster, devices = stage.cluster, stage.devices(11)
    laggards, forgetful = devices[:4], devices[4:] + stage.members(0.6, 0.75)
    stop_basalt(stage)
    if loss == "old_disk":
        cluster.fault("snapshot", forgetful)
    cluster.split(laggards)
    time.sleep(8)
    come_back(cluster, forgetful, loss, laggards + forgetful, rebooted)
    time.sleep(10)


def come_back(cluster, nodes, loss, side, rebooted=False):
    cluster.fault("kill", nodes)
    cluster.fault("reboot", nodes if rebooted else [])
    cluster.fault(loss, nodes)
    cluster.split(side)
    time.sleep(3)
    cluster.fault("start", nodes)
    time.sleep(14)
