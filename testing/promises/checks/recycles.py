"""Elections, and the moving of the vault after them."""

import bisect
import math
from types import SimpleNamespace

from basalt_format import CONNECTOR_SATS, SEATS, THRESHOLD, commitment_of, signer_set, weight_of

SEAL_DEPTH, CREDIT_DEPTH = 12, 6
# How long a set may take to derive its address and sign its handover, once it is in office and nothing stops it.
HANDOVER_SECONDS = 8
# How long a quorum that has come back may take to catch up, derive the new address and seat that set.
SEATING_SECONDS = 8
# A payout may rely on a block that is this far behind the newest sealed one.
STALE_BLOCKS = 7
# How long a payout that was begun before a change of office may take to reach Basalt.
SIGNING_SECONDS = 2
# How long rebooted devices may take to sign again on the members' word.
VOUCHING_SECONDS = 10


class Doubt(str):
    """A complaint that need not be the system's fault. Its promise is then undecided, and neither held nor broken."""


def one_committee(record):
    for call in record.replies("/committees.*"):
        for told in call.reply["items"]:
            due = record.elections.sets.get(told["epoch"])
            members = [(member["key"], member["weight"]) for member in told["members"]]
            ok = due and (told["devices"], members, told["deadline"], told["script"]) == (
                due.devices,
                due.members,
                due.deadline,
                record.scripts[due.epoch],
            )
            yield ok, ok or f"{call.node} has another set or address for epoch {told['epoch']}"


def holders_follow_the_baton(record):
    """A renewal seats the header's `holder`, so that must be the set that had the baton at the header's Basalt height.

    If a reorg has replaced that height, it may be an earlier one, or one that a replaced block up to there gave the baton to.
    """
    moves = [(height, record.epoch_of.get(script)) for script, height in record.vault.held.items()]
    lost_blocks = [entry for entry in record.basalt_log if entry.event == "disconnected"]
    homes = {tx.txid: record.epoch_of.get(tx.outs[0][1]) for _, tx in record.accepted if record.unmined[tx.txid] and commitment_of(tx)}
    lost_moves = [(entry.height, homes[txid]) for entry in lost_blocks for txid in entry.txids if txid in homes]
    replaced = {entry.height for entry in lost_blocks}
    for block in record.blocks:
        final, lost = ([epoch for height, epoch in each if height <= block.basalt_height] for each in (moves, lost_moves))
        due = final + lost if block.basalt_height in replaced else final[-1:]
        yield block.holder in due, f"block {block.height} names epoch {block.holder} as the holder, and Basalt shows {final[-1]}"


def handovers_name_every_set(record):
    """A payout lists the sets that were elected between its two addresses, and calls those lapsed that no node showed in office.

    If they would take over an eighth of a transaction, payouts at the old address first list as many at a time as take that much.
    """
    home, named, sets = 0, 0, sorted(record.elections.sets.items())
    part = max(1, record.params.max_tx_size // 8 // 33)
    for tx in record.vault.payouts:
        to = record.epoch_of.get(tx.outs[0][1], home)
        unnamed = [(epoch, each) for epoch, each in sets if named < epoch]
        is_part = to == home and tx.skipped and any(epoch in record.scripts for epoch, _ in unnamed[part + 1 :])
        listed = unnamed[:part] if is_part else [(epoch, each) for epoch, each in unnamed if epoch < to]
        due = [(record.scripts.get(epoch) or signer_set(each).script.hex(), epoch not in record.scripts) for epoch, each in listed]
        yield tx.skipped == due and not home < to <= named, f"{tx.txid}, from epoch {home} to {to}, lists {tx.skipped} as skipped, and not {due}"
        home, named = to, max(named, to, *(epoch for epoch, _ in listed))


def _outages(record):
    """The times from a fault that took a quorum or Basalt away until all nodes were ready again. A reorg counts for an instant."""
    yield from _until_calm(record, _stops)
    for fault in record.faults("reorg"):
        yield fault.t, fault.t


def _until_calm(record, moments):
    """The times from the first of these moments in an act until all nodes were ready again."""
    acts, readies = record.lines["act"], [ready.t for ready in record.lines["ready"]]
    for act, following in zip(acts, acts[1:]):
        if getattr(act, "stops_payments", False):
            calms = [time for time in readies if act.t < time < following.t] or [following.t]
            for since, till in zip([act.t, *calms], calms):
                if stops := list(moments(record, since, till)):
                    yield min(stops), till


def _stops(record, since, till):
    """The moments between two calms at which the harness left the network unable to sign."""
    yield from (line.t for line in record.lines["leap"] + record.lines["refusing"] if since <= line.t < till)
    yield from (fault.t for fault in _node_by_node(record) if since <= fault.t < till and fault.do == "kill" and "basalt" in fault.nodes)
    yield from (fault.t for fault in record.faults("reorg") if since <= fault.t < till and fault.depth >= CREDIT_DEPTH)
    yield from _losses_of_quorum(record, since, till)


def _losses_of_quorum(record, since, till):
    """Those of them at which it could not even seal."""
    return [began for began, _ in _spans_without_quorum(record, since, till)]


def _node_by_node(record):
    """Stopping or starting many nodes can take seconds, so each counts from the moment at which that was done."""
    for fault in record.lines["fault"]:
        if fault.do in ("kill", "pause", "start", "resume") and hasattr(fault, "times"):
            yield from (SimpleNamespace(t=time, do=fault.do, nodes=[node]) for node, time in zip(fault.nodes, fault.times))
        else:
            yield fault


def _spans_without_quorum(record, since, till):
    """From each fault that left no quorum until the next fault. A quorum that has rebooted is away until its operators or the members speak."""
    faults = [fault for fault in _node_by_node(record) if since <= fault.t < till]
    for end in [fault.t + VOUCHING_SECONDS for fault in faults if fault.do == "members_vouch"]:
        if end < till:
            bisect.insort(faults, SimpleNamespace(t=end, do="vouched", nodes=[]), key=lambda fault: fault.t)
    away, side, cold, paused = set(), set(), set(), set()
    for fault, lasts_till in zip(faults, [*(fault.t for fault in faults[1:]), till]):
        if fault.do in ("kill", "pause", "compromise"):
            away |= set(fault.nodes)
        elif fault.do in ("start", "resume"):
            away -= set(fault.nodes)
        elif fault.do in ("partition", "silent_cut", "heal"):
            side = set(fault.nodes)
        elif fault.do == "reboot" and sum(name.startswith("device") for name in fault.nodes) >= THRESHOLD:
            cold = set(fault.nodes)
        elif fault.do in ("confirm_disk", "override", "vouched"):
            cold = set()
        elif fault.do == "operator_pause":
            paused |= set(fault.nodes)
        elif fault.do == "operator_resume":
            paused -= set(fault.nodes)
        if not all(_has_quorum(record, each, away | cold | paused, side) for each in _signing(record, fault.t, lasts_till)):
            yield fault.t, lasts_till


def _signing(record, since, till):
    """The sets that may have had to sign in that time: those elected in it, and the two before them."""
    closed = [0, *map(record.time_of, record.elections.closers)]
    sets = [each for epoch, each in sorted(record.elections.sets.items()) if closed[epoch] <= till]
    return sets[max(0, sum(closed[each.epoch] <= since for each in sets) - 2) :]


def _has_quorum(record, signers, away, side):
    """Whether one side of the network has the usual quorum of both layers."""
    for is_inside in (True, False):
        here = {key for key, name in record.names.items() if name not in away and (name in side) == is_inside}
        devices, weight = len(here & set(signers.devices)), weight_of(member for member in signers.members if member[0] in here)
        if devices >= THRESHOLD and 2 * weight > weight_of(signers.members):
            return True
    return False


def _term(record, epoch):
    """From when that epoch's election could be sealed until the next one could."""
    heights = (min(each * record.params.epoch_blocks + SEAL_DEPTH, len(record.blocks)) for each in (epoch, epoch + 1))
    return [record.time_of(record.blocks[height - 1]) for height in heights]


def _height_at(record, time):
    return bisect.bisect(record.blocks, time, key=record.time_of)


def _markets_above_the_cap(record):
    """The servers' estimates are up to a twentieth off, so the market must be a tenth above every cap of that time."""
    faults = record.faults("market_rate")
    for fault, till in zip(faults, [*(fault.t for fault in faults[1:]), math.inf]):
        heights = _height_at(record, fault.t) - 2 * SEAL_DEPTH, _height_at(record, till)
        if 1000 * fault.sat_per_vb > 1.1 * max(record.elections.limits.fees_at(height).fee_cap for height in heights):
            yield fault.t, till


def _overlap(spans, since, till):
    return sum(max(0, min(till, ended) - max(since, began)) for began, ended in spans)


def _chances(record, epoch, starved=()):
    """The Basalt blocks that came while that epoch's set was in office, and had had undisturbed time to sign its handover.

    That time begins anew after an outage.
    """
    start, end = _term(record, epoch)
    outages, chances = list(_outages(record)), []
    for height, time in _mined_at(record).items():
        since = max([start, *(till for began, till in outages if began <= time)])
        seconds = time - since - _denied(starved, since, time)
        if time < end and seconds > HANDOVER_SECONDS:
            chances.append(height)
    return chances


def _denied(starved, since, till):
    return sum(each.share * max(0, min(till, each.till) - max(since, each.since)) for each in starved)


def _mined_at(record):
    return {entry.height: entry.ms / 1000 for entry in record.basalt_log if entry.event == "connected"}


def _signed_in_office(record, epoch):
    """The mined payouts that rely on a block from that set's time in office. However slow the machine was, they prove that signing worked."""
    length, mined_at, outages = record.params.epoch_blocks, _mined_at(record), list(_outages(record))

    def is_from_an_outage(tx):
        mined = mined_at[tx.height]
        if any(since <= mined <= till for since, till in outages):
            return True
        return mined > _term(record, epoch)[1] and _was_sent_without_quorum(record, tx) and not _was_sent_after_seating(record, tx, epoch)

    return [
        tx.txid
        for tx in record.vault.payouts
        if epoch * length + STALE_BLOCKS <= tx.relies_on < (epoch + 1) * length
        and (not is_from_an_outage(tx) or _was_free_to_hand_over(record, tx, epoch))
    ]


def _was_sent_without_quorum(record, tx):
    """Whether Basalt first got it while the harness's own faults let nobody seal. Only a seal puts a set in office."""
    sent = min((time for time, each in record.accepted if each.txid == tx.txid), default=math.inf)
    calm = max((ready.t for ready in record.lines["ready"] if ready.t <= sent), default=0)
    ends = [till for since, till in _until_calm(record, _losses_of_quorum) if since <= sent <= till]
    return any(began <= sent < till for end in ends for began, till in _spans_without_quorum(record, calm, end))


def _was_free_to_hand_over(record, tx, epoch):
    """An outage can hold up the seating, or make the policy keep the baton where it is. This says that it did neither to a payout."""
    home, heir = (record.elections.sets.get(each) for each in (record.epoch_of.get(tx.coins[0][1]), epoch))
    if not home or not heir or home.devices != heir.devices or tx.height >= home.deadline:
        return False
    week = max(12, record.params.emergency_delay_blocks // 4)
    if any(block.withdrawals > tx.paid_before and block.basalt_height + week <= tx.height for block in record.blocks):
        return False
    return _was_sent_after_seating(record, tx, epoch)


def _was_sent_after_seating(record, tx, epoch):
    seated = min(call.t for call in record.replies("/committees.*") if any(each["epoch"] == epoch for each in call.reply["items"]))
    return seated + SIGNING_SECONDS < min(time for time, each in record.accepted if each.txid == tx.txid)


def _skip(record, epoch):
    skipped = f"the baton skipped {_describe(record, epoch)}"
    if record.scripts[epoch] not in record.vault.named and epoch < max(record.scripts):
        return False, f"{skipped}, and no handover names it"
    if payouts := _signed_in_office(record, epoch):
        return False, f"{skipped}, although the payouts {payouts} were signed meanwhile"
    if chances := _chances(record, epoch, record.lines["starved"]):
        return False, f"{skipped}; Basalt mined {chances} undisturbed"
    return not _chances(record, epoch), Doubt(f"{skipped}, while other work took the cores or the disk")


def every_boundary(record):
    """The baton may skip a set only if no Basalt block could have held its handover, and the next handover names it.
    The newest set is held to the same, but that no handover has come to name it.

    An epoch may have no set at all only if the quorum was away when its term began and came back too late to seat it, or if its
    election was void and an outage had kept the handover before it from being buried.
    """
    newest = max(record.scripts)
    # Otherwise nothing would be missed if sets stopped taking office for good.
    overtaken = [epoch for epoch in range(newest + 1, len(record.elections.closers)) if epoch in record.elections.sets]
    for epoch in [*range(1, newest + 1), *overtaken]:
        script = record.scripts.get(epoch)
        if script in record.vault.held:
            yield True, ""
        elif script:
            yield _skip(record, epoch)
        elif epoch in record.elections.sets:
            yield _unseated(record, epoch)
        else:
            yield _had_outage(record, epoch), f"no set took office for {_describe(record, epoch)}{_starvation(record, epoch)}"


def _unseated(record, epoch):
    """Only a seal puts a set in office, so a stopped Basalt or signers that refuse to pay are no excuse."""
    start, end = _term(record, epoch)
    unseated = f"no set took office for {_describe(record, epoch)}"
    if not any(since <= start and end <= till for since, till in _until_calm(record, _losses_of_quorum)):
        return False, f"{unseated}, although a quorum was there"
    # The nodes decide when they are ready, so only the harness's own faults say for how long a quorum was back.
    calm = max((ready.t for ready in record.lines["ready"] if ready.t <= start), default=0)
    away, starved = list(_spans_without_quorum(record, calm, end)), record.lines["starved"]
    seconds = end - start - _overlap(away, start, end)
    denied = _denied(starved, start, end) - sum(_denied(starved, max(start, began), till) for began, till in away)
    unseated += f", although a quorum was back for {seconds:.1f} s of its term"
    if seconds - denied > SEATING_SECONDS:
        return False, unseated
    if seconds > SEATING_SECONDS:
        return False, Doubt(f"{unseated}, while other work took the cores or the disk")
    if not any(began <= start < till for began, till in away):
        return False, Doubt(f"{unseated}, and was there when that began")
    # A return too late for this set must at least have seated the next one in that time.
    back = away[-1][1]
    seated = min((call.t for call in record.replies("/status") if call.reply["office"] > epoch), default=math.inf)
    return seconds < 0.001 or seated - back <= SEATING_SECONDS, Doubt(f"{unseated}, and took {seated - back:.1f} s to seat a later set")


def _election(record, epoch):
    """When its first and its last block were made."""
    length = record.params.epoch_blocks
    return [record.time_of(record.blocks[index]) for index in ((epoch - 1) * length, epoch * length - 1)]


def _starvation(record, epoch):
    seconds = _denied(record.lines["starved"], *_election(record, epoch))
    return f"; other work had the cores or the disk for {seconds:.0f} s of that election" if seconds >= 1 else ""


def _had_outage(record, epoch):
    start, end = _election(record, epoch)
    return any(since <= end and start <= till for since, till in _outages(record) if since < till)


def _describe(record, epoch):
    """The time for deriving excuses nothing, since the nodes themselves may be to blame for it."""
    kind = "void" if epoch in record.elections.void else "valid"
    closed = record.when(record.time_of(record.elections.closers[epoch - 1]))
    seconds = max((each.seconds for each in record.lines["derived"] if each.epoch == epoch), default=0)
    return f"epoch {epoch}, whose {kind} election closed {closed}, and whose address took up to {seconds:.0f} s to derive"


def void_elections(record):
    """Whoever is in office after a void election was in office before it, with the same weight."""
    told = {each["epoch"]: each["members"] for each in record.told_sets()}
    elections = record.elections
    for epoch in elections.void:
        seats_nobody = epoch not in told or told[epoch] in [members for earlier, members in told.items() if earlier < epoch]
        valid_later = [later for later in range(epoch + 1, len(elections.closers)) if later not in elections.void]
        yield (
            seats_nobody and (not valid_later or valid_later[0] in told),
            f"the void election {epoch} seated its winners, or the next valid one did not",
        )


def device_replaced(record):
    holder = record.epoch_of[record.vault.payouts[-1].outs[0][1]]
    for fault in record.faults("replace_device"):
        yield fault.key in record.elections.sets[holder].devices, "the approved device does not hold the baton"


def nothing_stranded(record):
    vault = record.vault
    handovers = [height for height in vault.held.values() if 0 < height <= len(record.basalt) - 5]
    funding, baton = record.genesis["basalt"]["baton"].split(":")
    first_connectors = [(funding, int(baton) + 1 + number) for number in range(10 if record.genesis["version"] >= 7 else 4 if record.genesis["version"] == 6 else 1)]
    for _ in vault.sweeps:
        yield True, ""
    for (txid, vout), (value, script) in vault.utxos.items():
        tx = vault.txs[txid]
        is_connector = value == CONNECTOR_SATS and (tx.from_vault or (txid, vout) in first_connectors) and script in vault.connected
        due = vault.stopped_forwarding_at(script) if is_connector else vault.left_at(script)
        waited = sum(height > max(due, tx.height) for height in handovers)
        yield (
            waited < 2,
            f"{value} sat at {txid}:{vout}, mined at {tx.height}, are still at epoch {record.epoch_of[script]}'s address after {waited} more handovers",
        )


def _for_consolidations(record):
    """The fee outputs that a payout has sent to its own baton's address, where the rules allowed that."""
    has_rules, vault = record.genesis["version"] >= 6, record.vault
    for tx in vault.payouts:
        if has_rules:
            yield from ((tx.txid, vout) for vout, out in enumerate(tx.outs) if (tx.txid, vout) in vault.fee_outputs and out[1] == tx.outs[0][1])
        has_rules = has_rules or (tx.rules or 0) >= 3


def _is_whole_batch_by_the_key_path(record, tx):
    largest_input = 90 + 26 * (SEATS + record.params.committee_size)
    batch = max(1, (record.params.max_tx_size - 56) // largest_input - 1)
    return len(tx.ins) == 1 + batch and all(len(witness) == 1 for witness in tx.witnesses)


def sweeps_whole(record):
    """A consolidation stays at its address, and may burn only its first input. No other sweep may burn a fee output of that kind."""
    own = set(_for_consolidations(record))
    for_leaving = record.vault.fee_outputs - own
    for tx in record.vault.sweeps:
        (value, script), source = tx.outs[0], tx.coins[0][1]
        if tx.ins[0] in own and script == source:
            may_burn, is_sound = {tx.ins[0]}, _is_whole_batch_by_the_key_path(record, tx)
        else:
            may_burn, is_sound = for_leaving, record.epoch_of.get(script, 0) > record.epoch_of[source]
        whole = sum(value for outpoint, (value, _) in zip(tx.ins, tx.coins) if outpoint not in may_burn)
        yield (
            len(tx.outs) == 1 and value >= whole and is_sound,
            f"sweep {tx.txid} delivers {tx.outs} of {whole} sat",
        )


def safe_to_forget(record):
    vault = record.vault
    stopped = {record.epoch_of[script]: vault.stopped_forwarding_at(script) for script in {*vault.held, *vault.connected}}
    for call in record.replies("/vault"):
        told = call.reply["safe_to_forget"]
        safe = set(range(told["before"])) - {exception["epoch"] for exception in told["except"]}
        for epoch in safe & set(stopped):
            yield stopped[epoch] + 2016 <= call.seen[1], f"{call.node} called epoch {epoch} safe at height {call.seen[1]}"
