"""Works out the balances, the signer sets and the vault from the two raw chains, by the rules of docs/formats.md."""

import math
from collections import Counter, defaultdict
from types import SimpleNamespace

from amendments import DailyLimits
from basalt_format import CONNECTOR_SATS, THRESHOLD, commitment_of, needed, weight_of
from encoding import key_of, unhex
from reader.blocks import FIRST_RULES
from reader.elections import least_percent
from reader.mined import MinedCount
from reader.op_returns import ForwardMemo, read_forward_entries, read_memo, read_wrapped_memo
from reader.watches import price_of_addresses

COMMITTEE_SIZE, CONNECTORS = 20, 7


class Ledger:
    """Larkspur's accounts. It notes on each request its height, fee and place in the queue, and whether it was in turn and funded."""

    def __init__(self, genesis, params, blocks):
        self.params = params
        self.balance = Counter({key_of(text): sats for text, sats in genesis["accounts"]})
        self.watched = Counter()
        self.opening = sum(self.balance.values())
        self.nonce, self.advance, self.fees = Counter(), Counter(), 0
        # Each account's (height, nonce, balance), whenever one changed.
        self.states = defaultdict(lambda: [(0, 0, 0)], {key: [(0, 0, sats)] for key, sats in self.balance.items()})
        self.credits, self.undone, self.queue, self.requests, self.by_nonce = [], [], [], {}, {}
        self.by_reference = {}
        self.mined = MinedCount(params.backlog_per_doubling, params.max_tx_size)
        for block in blocks:
            self.apply(block)

    def apply(self, block):
        for credit in block.undone:
            self.advance[credit.account] += credit.amount
            self.undone.append(self.credits.pop())
        for credit in block.credits:
            repaid = min(credit.amount, self.advance[credit.account])
            self.advance[credit.account] -= repaid
            self.balance[credit.account] += credit.amount - repaid
            credit.block = block
            self.credits.append(credit)
        stated, has_withdrawals = block.annex and block.annex.mined(), any(each.kind == "withdraw" for each in block.requests)
        block.may_count_so = self.mined.follow(stated, block.paid, len(self.queue), has_withdrawals=has_withdrawals)
        for request in block.requests:
            self.execute(request, block)
        block.fees_due = self.fees
        recipients = {request.to for request in block.requests if request.kind == "transfer"}
        for key in {each.account for each in block.credits + block.requests} | recipients:
            self.states[key].append((block.height, self.nonce[key], self.balance[key]))

    def execute(self, request, block):
        request.height, request.fee = block.height, self.fee(request, block)
        request.in_turn = request.nonce in (None, self.nonce[request.account])
        if request.kind == "withdraw":
            request.seq = len(self.queue)
            self.queue.append(request)
        elif request.kind == "transfer":
            self.balance[request.to] += request.amount
        self.balance[request.account] -= request.fee + request.amount
        self.nonce[request.account] += request.nonce is not None
        self.fees += request.fee
        request.funded = self.balance[request.account] >= 0
        self.requests[request.id] = self.by_nonce[request.account, request.nonce] = request
        if request.reference:
            self.by_reference.setdefault((request.account, request.reference), request)

    def fee(self, request, block):
        params = self.params
        if request.kind == "withdraw":
            backlog = len(self.queue) - (self.mined.count or block.paid)
            doublings, rest = divmod(max(0, backlog - params.free_backlog), params.backlog_per_doubling)
            rate = (block.price * (params.backlog_per_doubling + rest) // params.backlog_per_doubling) << doublings
            return max(params.transfer_fee, (rate * (17 + len(request.script) // 2) + 999) // 1000)
        if request.kind == "transfer":
            return params.transfer_fee + (0 if request.to in self.balance else params.account_fee)
        if request.kind == "watch":
            bought = self.watched[request.watch.epoch]
            self.watched[request.watch.epoch] += request.watch.addresses()
            return max(request.watch_fee, params.transfer_fee + price_of_addresses(bought, request.watch.addresses()))
        if request.kind == "appoint":
            return params.account_fee + params.transfer_fee
        return params.transfer_fee if request.kind in ("cancel", "duplicate") else 0


def heaviest(weights):
    return sorted(weights, key=lambda member: (-member[1], member[0]))[:COMMITTEE_SIZE]


class Elections:
    """The signer set of each epoch that has one, the epochs whose elections were void, and the limits that the voters approved."""

    def __init__(self, genesis, params, blocks):
        self.params, self.blocks = params, blocks
        members = heaviest((member["key"], member["weight"]) for member in genesis["committee"])
        first = SimpleNamespace(epoch=0, devices=genesis["federation"]["devices"], members=members, deadline=params.emergency_delay_blocks)
        self.sets, self.void, self.closers = {0: first}, set(), []
        # The rates of the elections that no vote has dropped.
        self.rates = {0: 864 * params.winners_percent // params.block_seconds}
        # Each election's rate, and the usual rate that it was held to.
        self.turnouts = {}
        # A change of device that waits for its election, with the slot in which it became complete.
        self.complete = None
        self.limits = DailyLimits(params, rules=FIRST_RULES[genesis["version"]])
        self.seat(first, slot=0)
        for block in blocks:
            self.count_requests(block)
            self.limits.apply(block, self.voters)
            if block.height % params.epoch_blocks == 0:
                self.close(block)
                self.closers.append(block)

    def seat(self, voters, slot):
        self.voters, self.voters_since, self.votes, self.approvals = voters, slot, {}, {}

    def count_requests(self, block):
        for request in block.requests:
            if request.change:
                self.approvals[request.account] = request.change
            elif request.kind == "vote":
                self.votes[request.account] = request.keep
        for change in set(self.approvals.values()):
            devices = sum(self.approvals.get(key) == change for key in self.voters.devices)
            weight = weight_of(member for member in self.voters.members if self.approvals.get(member[0]) == change)
            if not self.complete and devices >= THRESHOLD and weight >= needed(self.voters)[1]:
                self.complete = (block.slot, change)

    def close(self, block):
        params, length = self.params, self.params.epoch_blocks
        epoch, span = block.height // length, self.blocks[block.height - length : block.height]
        tally = Counter(header.producer for each in span for header in [each, *each.orphans])
        unenrolled = set(tally) - {key.hex() for each in span for key in each.annex.enrolled()} if span[0].annex else set()
        winners = heaviest((key, weight) for key, weight in tally.items() if key not in unenrolled)
        rate = weight_of(winners) * 86400 // max(1, block.slot - span[0].slot)
        self.drop_rates(block)
        rules = block.annex.rules if block.annex else 0
        percent = least_percent(params.min_rate_percent, length, rules, max(self.rates.values()), block.slot - span[0].slot)
        is_void = 100 * rate < percent * max(self.rates.values()) or not winners
        silent_blocks = sum(tally[key] for key, _ in self.voters.members if key in unenrolled)
        mine_on = 200 * (silent_blocks * 86400 // max(1, block.slot - span[0].slot)) >= percent * max(self.rates.values())
        signing = weight_of(member for member in self.voters.members if member[0] not in unenrolled)
        self.turnouts[epoch] = rate, max(self.rates.values())
        self.rates[epoch] = rate
        signers = SimpleNamespace(
            epoch=epoch, devices=list(self.voters.devices), members=winners, deadline=block.basalt_height + params.emergency_delay_blocks
        )
        if is_void:
            self.void.add(epoch)
            return self.renew(signers, block, mine_on and signing < needed(self.voters)[1])
        if self.complete and block.slot >= self.complete[0] + params.device_change_delay_seconds:
            _, seat, key = self.complete[1]
            signers.devices[seat], self.complete = key, None
        self.sets[epoch] = signers
        self.seat(signers, block.slot)

    def drop_rates(self, block):
        overdue = block.slot - self.voters_since >= self.params.emergency_delay_blocks * self.params.basalt_block_seconds
        for keep in set(self.votes.values()):
            if (
                weight_of(member for member in self.voters.members if self.votes.get(member[0], 0) >= keep)
                >= needed(self.voters, overdue)[1]
            ):
                self.rates = {epoch: rate for epoch, rate in self.rates.items() if epoch >= keep}

    def renew(self, signers, block, voters_lack_signers):
        # `holders_follow_the_baton` checks the header's word against Basalt.
        if block.holder not in self.sets:
            return
        holders, week = self.sets[block.holder], max(12, self.params.emergency_delay_blocks // 4)
        old = next((closer for closer in reversed(self.closers) if closer.basalt_height + week <= block.basalt_height), None)
        is_slow = old and block.paid - old.paid < self.params.max_tx_size // 100 * (block.basalt_height - old.basalt_height)
        overdue = is_slow and block.paid < old.withdrawals
        are_voters = holders.members == self.voters.members
        late = [closer for closer in self.closers if holders.deadline <= closer.basalt_height]
        voters_lapsed = bool(late) and late[0].withdrawals <= self.closers[-1].paid
        if not overdue and (are_voters or voters_lapsed or voters_lack_signers):
            signers.members = holders.members
            self.sets[signers.epoch] = signers
            if not are_voters:
                self.seat(signers, block.slot)


class Vault:
    """The vault on Basalt. It notes on each transaction its height, its memo and the `coins` that it spends, and on a payout its commitment."""

    def __init__(self, basalt, epoch_of, first_script):
        self.epoch_of = epoch_of
        self.txs, self.spender, self.utxos, self.fee_outputs, self.lapsed = {}, {}, {}, set(), set()
        self.payouts, self.forwards, self.sweeps = [], [], []
        # By address, the height from which it held the baton, was named, and had a connector.
        self.held, self.named, self.connected = {first_script: 0}, {first_script: 0}, {first_script: 0}
        # The payouts' payments in order, and by recipient all that any transaction of the vault has paid.
        self.payments, self.paid_to = [], defaultdict(list)
        for height, block in enumerate(basalt):
            for tx in block:
                self.apply(tx, height)

    def apply(self, tx, height):
        self.txs[tx.txid], tx.height = tx, height
        tx.coins = [self.txs[txid].outs[vout] if txid in self.txs else (0, "") for txid, vout in tx.ins]
        self.spender.update(dict.fromkeys(tx.ins, tx))
        spent = [self.utxos.pop(outpoint, None) for outpoint in tx.ins]
        tx.from_vault, tx.memo, tx.wrapped_memo = any(spent), [], []
        for vout, (value, script) in enumerate(tx.outs):
            if script in self.epoch_of:
                self.utxos[tx.txid, vout] = (value, script)
            tx.memo += [(account.hex(), amount) for account, amount in (read_forward_entries if tx.from_vault else read_memo)(unhex(script))]
            tx.wrapped_memo += [(account.hex(), amount) for account, amount in read_wrapped_memo(unhex(script))]
            if tx.from_vault:
                self.paid_to[script].append(value)
        if not tx.from_vault:
            return
        tx.forward_memo = ForwardMemo.parse(unhex(tx.outs[-1][1]))
        if commitment := commitment_of(tx):
            self.apply_payout(tx, commitment)
        else:
            (self.forwards if tx.memo else self.sweeps).append(tx)

    def apply_payout(self, tx, commitment):
        tx.paid_before = self.payouts[-1].paid if self.payouts else 0
        tx.paid, tx.relies_on, tx.block_hash = commitment.paid, commitment.height, commitment.hash
        tx.fees, tx.deposit_fee, tx.rules = commitment.fees, commitment.deposit_fee, commitment.rules
        tx.skipped = [(script.hex(), lapsed) for script, lapsed in commitment.skipped()]
        self.lapsed.update(script for script, lapsed in tx.skipped if lapsed)
        for script in [tx.outs[0][1], *dict(tx.skipped)]:
            self.named.setdefault(script, tx.height)
        self.held.setdefault(tx.outs[0][1], tx.height)

        end = 2 + max(0, tx.paid - tx.paid_before)
        tx.payments, tx.other_outs, tx.holdings = tx.outs[2:end], tx.outs[:1] + tx.outs[end:], self.holdings()
        for vout, (value, script) in enumerate(tx.outs[end:], end):
            if value > CONNECTOR_SATS:
                self.fee_outputs.add((tx.txid, vout))
            else:
                self.connected.setdefault(script, tx.height)
        self.payments += tx.payments
        self.payouts.append(tx)

    def holdings(self):
        return sum(value for value, _ in self.utxos.values())

    def transactions(self):
        return self.payouts + self.forwards + self.sweeps

    def left_at(self, script):
        """The height at which the baton reached a later address."""
        return min((height for other, height in self.held.items() if self.epoch_of.get(other, 0) > self.epoch_of[script]), default=math.inf)

    def stopped_forwarding_at(self, script):
        """The height at which seven later addresses had a connector. Lapsed ones do not count."""
        counted = {other: height for other, height in self.connected.items() if other not in self.lapsed}
        later = sorted(height for other, height in counted.items() if self.epoch_of.get(other, 0) > self.epoch_of[script])
        return later[CONNECTORS - 1] if len(later) >= CONNECTORS else math.inf
