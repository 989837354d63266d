"""Acts in which operators amend the fee settings."""

import time

from cluster import EPOCH_BLOCKS, MARKET_RATE, Node
from stage import Stage, until

LOWER_FEE_CAP = 100
# At the peak load, a market near that cap uses up the payouts' half of this limit in about three seconds.
TIGHT_LIMIT_SATS = 1_000_000


def approve(stage: Stage, nodes: list[Node], *settings: object) -> str:
    cluster, at = stage.cluster, ["--node", stage.cluster.followers[0].operator_url]
    proposal = until(30, lambda: (said := cluster.cli("amendment", "propose", *settings, *at))[0] == 0 and said[1])["proposal"]
    for node in nodes:
        until(10, lambda node=node: cluster.cli("amendment", "approve", proposal, *node.operator_options)[0] == 0)
    cluster.log("fault", do="approve_amendment", nodes=[node.name for node in nodes])
    return str(proposal)


def rival_amendments(stage: Stage) -> None:
    """All the devices approve one daily limit, and all the members another. Neither may come into force."""
    approve(stage, stage.seated(), "--daily-fee-limit", "9btc")
    approve(stage, [node for node, _ in stage.committee()], "--daily-fee-limit", "8btc")


def amendment(stage: Stage) -> None:
    """Both layers approve a lower fee cap and a higher daily limit, which come into force during the next acts."""
    signers = stage.seated() + [node for node, _ in stage.committee()]
    approve(stage, signers, "--fee-cap", LOWER_FEE_CAP, "--daily-fee-limit", "7btc")
    approved = until(90, lambda: stage.ask("/amendments")["approved"])
    stage.cluster.note("amended_by_both", approved, f"every signer's operator approved: {stage.ask('/amendments')}")


def amend_limit(stage: Stage, sats: int) -> None:
    signers = stage.seated() + [node for node, _ in stage.committee()]
    approve(stage, signers, "--fee-cap", LOWER_FEE_CAP, "--daily-fee-limit", f"{sats}sat")
    in_force = stage.mine_until(120, lambda: stage.ask("/amendments")["fees"]["daily_fee_limit"] == sats, pause=2)
    stage.cluster.note("amended_by_both", in_force, f"every signer's operator approved {sats} sat: {stage.ask('/amendments')}")


def tight_limit(stage: Stage) -> None:
    """Both layers lower the daily limit to 0.01 BTC. The market jumps so that payouts would cost more, and they raise the limit again."""
    cluster = stage.cluster
    stage.drain_deposits()
    amend_limit(stage, TIGHT_LIMIT_SATS)
    # The limit excuses no late handover, so the jump leaves the rest of this term free. Users' price cannot follow it in four blocks.
    stage.at(EPOCH_BLOCKS // 3)
    stage.mine(pause=0.5)
    cluster.control("market_rate", sat_per_vb=0.8 * LOWER_FEE_CAP)
    stage.mine(4, pause=2)
    cluster.control("market_rate", sat_per_vb=MARKET_RATE)
    amend_limit(stage, 700_000_000)


def dear_market(stage: Stage) -> None:
    """The market rises to one and a half times the fee cap that is in force."""
    cluster = stage.cluster
    stage.drain_deposits()
    cap = stage.ask("/amendments")["fees"]["fee_cap"] / 1000
    cluster.control("market_rate", sat_per_vb=1.5 * cap)
    stage.mine(4, pause=2.5)
    cluster.control("market_rate", sat_per_vb=MARKET_RATE)
    time.sleep(1)
