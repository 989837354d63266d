"""The amendments that a run's blocks have brought into force, and the daily fee limit of each payout, as docs/formats.md says."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from devices import with_devices
from formats import elect
from reader.amendments import Amendment, Fees, has_its_turn
from reader.blocks import FIRST_RULES
from reader.encoding import key_bytes
from reader.op_returns import Commitment
from turnout import outcomes


class Voters(NamedTuple):
    devices: Sequence[str]
    threshold: int
    members: Sequence[tuple[str, int]]

    def suffice_for(self, amendment: Amendment, approvers: set[str]) -> bool:
        weight, total = sum(weight for key, weight in self.members if key in approvers), sum(weight for _, weight in self.members)
        has_devices = len(approvers.intersection(self.devices)) >= max(self.threshold, amendment.devices)
        return has_devices and 2 * weight > total and 100 * weight >= amendment.weight_percent * total


class KeptLimit(NamedTuple):
    """The daily fee limit that holds for a payout, whether it is new there and then starts full, and what is wrong with what is posted."""

    sats: int
    is_new: bool
    starts_full: bool
    error: str | None


class Amendments:
    """It is shown each block in turn, and new voters after the block that elects them. `params` are those of genesis."""

    def __init__(self, params: Mapping[str, int], rules: int = 1) -> None:
        self.params, self.next_number = params, 1
        # The fee settings, by the height of the block that brought them into force.
        self.in_force: dict[int, Fees] = {}
        # The same for the versions of the rules.
        self.rules: dict[int, int] = {0: rules}
        # Each complete amendment, with the least height and slot of a block that brings it into force.
        self.waiting: dict[Amendment, tuple[int, int]] = {}

    def seat(self, voters: Voters) -> None:
        self.voters = voters
        self.approvals: dict[str, Amendment] = {}

    def count(self, height: int, slot: int, approvals: Iterable[tuple[str, Amendment]]) -> None:
        self.approvals.update((key, each) for key, each in approvals if has_its_turn(each, self.waiting, max(self.rules.values())))
        for amendment, (due_height, due_slot) in list(self.waiting.items()):
            if height >= due_height and slot >= due_slot:
                if isinstance(amendment.change, Fees):
                    self.in_force[height] = amendment.change
                else:
                    self.rules[height] = amendment.change
                del self.waiting[amendment]
        self.approvals = {
            key: each for key, each in self.approvals.items() if each.number == self.next_number and height <= each.last_height
        }
        for amendment in set(self.approvals.values()):
            if self.voters.suffice_for(amendment, {key for key, each in self.approvals.items() if each == amendment}):
                delay = self.params["device_change_delay_seconds"] if isinstance(amendment.change, Fees) else 0
                self.waiting[amendment] = height + self.params["epoch_blocks"], slot + delay
                self.next_number += 1

    def rules_of(self, height: int) -> int:
        """The version of the rules that the block at that height keeps to."""
        return max(version for since, version in self.rules.items() if since < height)

    def params_at(self, height: int) -> Mapping[str, int]:
        """The settings for a payout that relies on that block."""
        amended = [fees for since, fees in self.in_force.items() if since <= height]
        return {**self.params, **amended[-1]._asdict()} if amended else self.params

    def misposted_rules(self, commitments: Iterable[Commitment]) -> Iterator[Commitment]:
        """Of the mined payouts, in order, only the first under new rules posts that, and it must."""
        posted = self.rules[0]
        for commitment in commitments:
            in_force = max(rules for since, rules in self.rules.items() if since <= commitment.height)
            if commitment.rules != (in_force if in_force > posted else None):
                yield commitment
            posted = max(posted, in_force)

    def kept_limits(self, commitments: Iterable[Commitment]) -> Iterator[KeptLimit]:
        """One for each mined payout, in order. The limit follows from Larkspur's blocks, so a payout gains nothing by posting another."""
        last, rules = self.params["daily_fee_limit"], self.rules[0]
        for commitment in commitments:
            limit, posted, error = self.params_at(commitment.height)["daily_fee_limit"], commitment.daily_fee_limit, None
            # Each of the two buckets holds half, so an odd satoshi makes no other limit.
            is_new = limit // 2 != last // 2
            if posted is None:
                error = "a new limit is not posted" if is_new else None
            elif posted != limit:
                error = "a posted limit is not in force"
            elif not is_new:
                error = "a limit is posted again"
            yield KeptLimit(limit, is_new, is_new and rules < 4, error)
            last, rules = limit, max(version for since, version in self.rules.items() if since <= commitment.height)


def amendments_in(genesis: dict[str, Any], blocks: list[dict[str, Any]]) -> Amendments:
    """`blocks` start at height 1."""
    amendments = Amendments(genesis["params"], FIRST_RULES[genesis["version"]])
    approvals = [
        [(key_bytes(each["account"]).hex(), Amendment.from_api(each["amends"])) for each in block["others"] if "amends" in each]
        for block in blocks
    ]
    if not any(approvals):
        return amendments
    elected, length = elect(genesis, blocks), genesis["params"]["epoch_blocks"]
    voting = {0} | {each.epoch for each in outcomes(genesis, blocks, elected) if each.new_voters}
    for signers in with_devices(genesis, blocks, elected):
        if signers.epoch in voting:
            members = [(key.hex(), weight) for key, weight in signers.members]
            amendments.seat(Voters([key.hex() for key in signers.devices], genesis["federation"]["threshold"], members))
        span = slice(signers.epoch * length, (signers.epoch + 1) * length)
        for block, approved in zip(blocks[span], approvals[span], strict=True):
            amendments.count(block["height"], block["slot"], approved)
    return amendments
