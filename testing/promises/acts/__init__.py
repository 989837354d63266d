"""The faults. Each act leaves the network broken, and `Stage.calm` then mends it and demands that payments go on."""

from .absences import long_outage, missed_cancellation
from .amending import amendment, dear_market, rival_amendments, tight_limit
from .attackers import fee_spike, flood, hostile_devices, hostile_minority
from .basalt import basalt_behind, basalt_down, deep_reorg, reclaim
from .deposits import dusty_wipe, rolling_wipe, undone_handover
from .disks import amnesia, empty_disks, mass_amnesia, missed_address, old_disks, total_amnesia
from .elections import hashrate_quits, replace_device, void_election
from .ends import begin, drop_index, end
from .errands import awaited_deposit, fortnight, other_machine
from .links import boundary_fork, even_split, forgetful_split, silent_cuts, uneven_split
from .pausing import operators_pause
from .pools import coinbases, silent_pools
from .processes import blackout, churn, clock_jump, outage, power_cut
from .quorums import emergency, lagging_emergency, no_quorum, refusing_signers, undone_settlement
from .reboots import cold_blackout, cold_emergency, cold_power_cut, new_machines, restored_machines, restored_quorum, rolling_reboot
from .robbery import robbery, stolen_deposit
from .rolling import rolling_upgrade
from .signers import half_faults, readyz_reboot, separate_signers, slow_disks
from .silencing import self_vote, silenced_producers
from .spenders import stolen_spender
from .stores import joining, pruning, relays, unpruning
from .upgrading import upgrade
from .wallets import restored_wallet

SHUFFLED = [
    *(churn, clock_jump, blackout, power_cut, no_quorum),
    *(boundary_fork, even_split, uneven_split, forgetful_split, silent_cuts),
    *(amnesia, mass_amnesia, empty_disks, old_disks, missed_address),
    *(basalt_down, basalt_behind, deep_reorg),
    *(flood, hostile_minority, restored_wallet),
]
FORGETTING = [total_amnesia, rolling_reboot, restored_machines, new_machines, cold_power_cut, cold_blackout, restored_quorum]
OTHERS = [
    outage,
    replace_device,
    drop_index,
    void_election,
    hashrate_quits,
    fee_spike,
    reclaim,
    emergency,
    lagging_emergency,
    refusing_signers,
    hostile_devices,
    cold_emergency,
    upgrade,
]
ERRANDS = [other_machine, awaited_deposit, stolen_deposit]
WITH_SIGNERS = [half_faults, operators_pause, slow_disks, readyz_reboot, churn]
RECOVERIES = [missed_cancellation, rolling_wipe, dusty_wipe, undone_handover, long_outage, undone_settlement]
ELECTIONS = [silenced_producers, self_vote]
ADDITIONS = [rolling_upgrade, stolen_spender, silent_pools, coinbases, joining, pruning, relays, half_faults, churn, cold_power_cut, unpruning]
OTHERS += [separate_signers, rival_amendments, amendment, tight_limit, dear_market, fortnight, robbery]
BY_NAME = {act.__name__: act for act in SHUFFLED + FORGETTING + OTHERS + ERRANDS + WITH_SIGNERS + RECOVERIES + ELECTIONS + ADDITIONS}

__all__ = ["BY_NAME", "additions", "begin", "end", "long_elections", "operations", "programme", "recoveries", "robbery", "rolling_upgrade", "upgrade"]


def programme(rng, seed):
    """The acts of the part `faults`. Those that leap ahead on Basalt come last."""
    middle = [*SHUFFLED, void_election if seed % 2 else hashrate_quits]
    rng.shuffle(middle)
    leaps = [reclaim, emergency, lagging_emergency, cold_emergency, refusing_signers]
    return [outage, replace_device, *middle[:2], drop_index, *middle[2:], *FORGETTING, fee_spike, *leaps, hostile_devices]


def operations(rng, _seed):
    """No errand restarts a node, so the rival amendments keep their approvals. The real one comes into force among the faults."""
    faults = rng.sample(WITH_SIGNERS, len(WITH_SIGNERS))
    last = [tight_limit, dear_market, fortnight, robbery]
    return [upgrade, separate_signers, rival_amendments, *ERRANDS, amendment, *faults, *FORGETTING, *last]


def additions(_rng, _seed):
    """What version 3 of the rules and release 0.4.0 added. The last faults hit relays and nodes that prune."""
    return ADDITIONS


def long_elections(_rng, _seed):
    return ELECTIONS


def recoveries(_rng, _seed):
    return [drop_index, *RECOVERIES]
