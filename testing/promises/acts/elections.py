"""Acts that change who may hold office."""

from basalt_format import SEATS
from stage import exercises, until


@exercises("void_elections")
def void_election(stage):
    """Nine tenths of the hashrate leave for longer than an epoch, and come back."""
    # If two elections shared that time, neither might be void.
    stage.at(10)
    stage.cluster.set_hashrate(0.1)
    # A real epoch has 144 Basalt blocks, so its handover is buried long before it ends.
    stage.mine(24, pause=2)
    stage.cluster.set_hashrate(1)


def hashrate_quits(stage):
    """Seven tenths of the hashrate leave. The nodes object to so low a rate, their operators force the vote, and elections resume."""
    cluster = stage.cluster

    def closed():
        return stage.ask("/status")["election_rates"]["closed"]

    stage.at(0)
    cluster.set_hashrate(0.3)
    if stage.needs(stage.mine_until(150, lambda: closed()["void"], pause=4), "a void election"):
        void = closed()
        if 2 * void["rate"] < void["usual_rate"]:
            answer = cluster.producers[0].operate("/v1/operator/vote", {"keep": void["epoch"]})
            cluster.note("votes_lower_the_rate", "code" in answer, f"a node did not object to more than halving the usual rate: {void}")
        cluster.log("fault", do="force_vote", nodes=[node.name for node in cluster.producers])
        for node in cluster.producers:
            node.operate("/v1/operator/vote", {"keep": void["epoch"], "force": True})
        until(200, lambda: closed()["epoch"] > void["epoch"], 1)
        cluster.note("votes_lower_the_rate", not closed()["void"], f"all members voted after {void}, and the next election was {closed()}")
    cluster.set_hashrate(1)


def replace_device(stage):
    """Both layers approve the spare device for a random seat."""
    cluster, new = stage.cluster, stage.cluster.devices[SEATS]
    _, said = cluster.cli(
        "device", "propose", "--seat", stage.rng.randrange(SEATS), "--key", new.dir / "signing.key", "--node", new.operator_url
    )
    for node in cluster.devices[:SEATS] + cluster.producers:
        cluster.cli("device", "approve", said["proposal"], *node.operator_options)
    cluster.log("fault", do="replace_device", nodes=[new.name], key=new.key.hex)
