"""Faults in what operators ordered and were shown, and in long elections."""

from types import SimpleNamespace

from acts.amending import TIGHT_LIMIT_SATS
from checks.findings import lines_for
from checks.recycles import _markets_above_the_cap
from checks.reserve import _miners_fee
from planting import caught_by, needs
from record import Record


def add_status(record: Record, time: float, node: str) -> None:
    """The newest answer that says `ready`, as if that node had given it at that time."""
    call = next(call for call in reversed(record.replies("/status")) if call.reply["sync_state"] == "ready")
    record.lines["call"].append(SimpleNamespace(**vars(call) | {"t0": time, "t": time, "node": node}))


def add_payout(record: Record, time: float) -> None:
    record.accepted.append((time, SimpleNamespace(**vars(record.vault.payouts[-1]) | {"txid": "ab" * 32})))


@caught_by("pauses_stop_payments")
def seals_go_on_while_five_devices_are_paused(record: Record) -> None:
    add_status(record, needs(record.faults("operator_pause"))[1].t + 1, "follower-0")


@caught_by("pauses_stop_payments")
def a_payout_is_signed_while_most_of_the_weight_is_paused(record: Record) -> None:
    add_payout(record, needs(record.faults("operator_pause"))[2].t + 3)


@caught_by("pause_lasts")
def a_restart_ends_a_pause(record: Record) -> None:
    next(command for command in lines_for(record, "command", "pause_lasts") if command.args[1] == "status").said["until_ms"] = None


@caught_by("amendments_follow_approvals", "posted_limits")
def the_devices_amend_alone(record: Record) -> None:
    needs(record.elections.limits.amended)
    for request in record.ledger.requests.values():
        if request.amendment and record.names[request.account].startswith("producer"):
            request.amendment = None


@caught_by("amendments_follow_approvals")
def an_amendment_comes_into_force_after_half_of_its_delay(record: Record) -> None:
    needs(record.elections.limits.amended)
    record.params.device_change_delay_seconds *= 2


@caught_by("approvals_valid")
def a_block_records_an_approval_that_names_the_emergency_quorums(record: Record) -> None:
    request = next(request for request in record.ledger.requests.values() if request.amendment)
    request.amendment = request.amendment._replace(devices=8, weight_percent=34)


@caught_by("dear_markets_are_paid")
def no_payout_is_made_above_the_fee_cap(record: Record) -> None:
    since, till = needs(list(_markets_above_the_cap(record)))[0]
    record.accepted = [(time, tx) for time, tx in record.accepted if not since < time < till]


def under_the_tight_limit(record: Record) -> list[SimpleNamespace]:
    return needs([tx for tx in record.vault.payouts if record.elections.limits.at(tx.relies_on) == TIGHT_LIMIT_SATS])


@caught_by("fee_limit")
def payouts_take_a_tenth_more_than_their_half_of_the_limit(record: Record) -> None:
    """A negative output raises the fee, and changes no coin that a later payout spends."""
    dearest = max(under_the_tight_limit(record), key=_miners_fee)
    dearest.outs.append((TIGHT_LIMIT_SATS // -20, "6a"))


@caught_by("fee_limit")
def fee_outputs_take_more_than_their_half_of_the_limit(record: Record) -> None:
    tx = under_the_tight_limit(record)[0]
    tx.outs.append((TIGHT_LIMIT_SATS // 2 + 1, tx.outs[0][1]))


@caught_by("alarms_end")
def an_alarm_outlasts_its_cause(record: Record) -> None:
    record.replies("/status")[-1].reply["alarms"] = [{"name": "signer_paused", "stops_signing": False}]


@caught_by("conflicts_halt")
def a_node_goes_on_without_the_baton(record: Record) -> None:
    needs(record.lines["after_the_robbery"])[0].state = "ready"


@caught_by("audit_finds_thefts")
def the_audit_passes_a_theft_that_the_reserve_covers(record: Record) -> None:
    needs(lines_for(record, "command", "audit_finds_thefts"))[0].code = 0


@caught_by("clocks_distrusted")
def a_producer_mines_the_blocks_of_its_wrong_clock(record: Record) -> None:
    add_status(record, needs(record.faults("skew_clock"))[0].t + 1, "producer-0")


@caught_by("readyz_is_enough")
def a_cold_device_passes_readyz(record: Record) -> None:
    needs(record.lines["readyz"])[0].cold = True


@caught_by("operator_in_a_flood")
def a_flood_shuts_the_operator_out(record: Record) -> None:
    needs(lines_for(record, "probe", "operator_in_a_flood"))[0].status = 0


@caught_by("orders_need_the_socket")
def a_node_passes_an_order_on_to_its_signer(record: Record) -> None:
    needs(record.lines["order_at_node"])[0].signer["until_ms"] = 1


@caught_by("node_speaks_for_its_signer")
def a_node_is_ready_while_its_signer_is_frozen(record: Record) -> None:
    fault = needs([fault for fault in record.faults("pause") if fault.nodes[0].endswith("-signer")])[-1]
    add_status(record, fault.t + 4, fault.nodes[0].removesuffix("-signer"))


@caught_by("versions_keep_apart")
def a_node_on_the_old_release_says_that_it_is_ready(record: Record) -> None:
    line = needs(record.lines["stragglers"])[0]
    add_status(record, line.since + 1, line.nodes[0])


@caught_by("upgrade_keeps_all")
def the_upgrade_pays_an_old_withdrawal_again(record: Record) -> None:
    needs(record.lines["stragglers"])
    request = next(request for request in record.ledger.queue if request.id in record.signed)
    record.vault.payouts[-1].outs.append((request.amount, request.script))


@caught_by("safe_to_forget")
def a_set_is_called_safe_to_forget_a_week_early(record: Record) -> None:
    next(call for call in record.replies("/vault") if call.reply["safe_to_forget"]["before"] > 1).seen[1] -= 1008


@caught_by("silencing_gains_a_third", "void_elections")
def the_winners_of_an_election_that_a_third_was_kept_out_of_take_office(record: Record) -> None:
    epoch, length = needs(record.lines["silenced"])[-1].epoch, record.params.epoch_blocks
    producers = [header.producer for block in record.blocks[(epoch - 1) * length : epoch * length] for header in (block, *block.orphans)]
    for told in (each for each in record.told_sets() if each["epoch"] == epoch):
        told["members"] = [{"key": key, "weight": producers.count(key)} for key in set(producers)]


def nodes_voted_unasked(record: Record) -> bool:
    return not record.faults("force_vote") and any(request.kind == "vote" for request in record.ledger.requests.values())


@caught_by("votes_lower_the_rate")
def nodes_vote_after_half_of_their_wait(record: Record) -> None:
    needs(nodes_voted_unasked(record))
    record.lines["settings"][0].self_vote_seconds *= 2


@caught_by("votes_lower_the_rate")
def nodes_never_vote(record: Record) -> None:
    needs(nodes_voted_unasked(record))
    for block in record.blocks:
        block.requests = [request for request in block.requests if request.kind != "vote"]
