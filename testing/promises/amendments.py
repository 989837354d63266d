"""Works out the daily fee limit at each height from the approvals in the blocks, by the rules of docs/formats.md."""

from types import SimpleNamespace

from basalt_format import THRESHOLD, needed, weight_of
from reader.amendments import Amendment, Fees, has_its_turn
from reader.blocks import Block


class DailyLimits:
    def __init__(self, params: SimpleNamespace, rules: int = 1) -> None:
        self.params, self.amendments, self.voters_epoch = params, 0, 0
        self.since = {0: params.daily_fee_limit}
        self.amended: dict[int, Fees] = {}
        # The version of the rules, and each recorded approval's height and signer with whether it was valid.
        self.rules = self.first_rules = rules
        # Each later version, by the height of the block that brought it into force.
        self.amended_rules: dict[int, int] = {}
        self.recorded: list[tuple[int, str, bool]] = []
        self.approvals: dict[str, Amendment] = {}
        # Each amendment that waits to come into force, with the block in which it became complete.
        self.complete: dict[Amendment, Block] = {}

    def at(self, height: int) -> int:
        return self.since[max(each for each in self.since if each <= height)]

    def rules_at(self, height: int) -> int:
        return max([self.first_rules, *(rules for since, rules in self.amended_rules.items() if since <= height)])

    def fees_at(self, height: int) -> Fees:
        opening = Fees(self.params.fee_cap, self.params.daily_fee_limit, self.params.reserve_target)
        return [opening, *(fees for since, fees in self.amended.items() if since <= height)][-1]

    def apply(self, block: Block, voters: SimpleNamespace) -> None:
        if voters.epoch != self.voters_epoch:
            self.voters_epoch, self.approvals = voters.epoch, {}
        for request in block.requests:
            if request.amendment:
                self.recorded.append((block.height, request.account, self.is_valid(request.account, request.amendment, block, voters)))
        approvals = {request.account: request.amendment for request in block.requests if request.amendment}
        self.approvals |= {key: each for key, each in approvals.items() if has_its_turn(each, self.complete, self.rules)}
        for amendment, completed_in in list(self.complete.items()):
            self.bring_into_force(amendment, completed_in, block)
        for amendment in set(self.approvals.values()):
            if amendment.number == self.amendments + 1 and block.height <= amendment.last_height and self.is_approved(amendment, voters):
                self.complete[amendment] = block
                self.amendments += 1

    def is_valid(self, signer: str, amendment: Amendment, block: Block, voters: SimpleNamespace) -> bool:
        def is_open(each: Amendment | None) -> bool:
            return each is not None and each.number == self.amendments + 1 and block.height <= each.last_height

        has_quorums = THRESHOLD <= amendment.devices <= len(voters.devices) and 50 <= amendment.weight_percent <= 100
        rises = isinstance(amendment.change, Fees) or amendment.change > self.rules
        may_approve = signer in [*voters.devices, *dict(voters.members)] and not is_open(self.approvals.get(signer))
        return may_approve and has_its_turn(amendment, self.complete, self.rules) and is_open(amendment) and has_quorums and rises

    def is_approved(self, amendment: Amendment, voters: SimpleNamespace) -> bool:
        devices = sum(self.approvals.get(key) == amendment for key in voters.devices)
        weight = weight_of(member for member in voters.members if self.approvals.get(member[0]) == amendment)
        share = (weight_of(voters.members) * amendment.weight_percent + 99) // 100
        return devices >= max(THRESHOLD, amendment.devices) and weight >= max(needed(voters)[1], share)

    def bring_into_force(self, amendment: Amendment, completed_in: Block, block: Block) -> None:
        if block.height - completed_in.height < self.params.epoch_blocks:
            return
        if isinstance(amendment.change, Fees):
            if block.slot - completed_in.slot < self.params.device_change_delay_seconds:
                return
            self.since[block.height] = amendment.change.daily_fee_limit
            self.amended[block.height] = amendment.change
        else:
            self.rules = self.amended_rules[block.height] = amendment.change
        del self.complete[amendment]
