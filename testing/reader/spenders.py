"""The rules on spenders. A limit is judged as it is promised, over any 24 hours."""

from dataclasses import dataclass, field

DAY_SLOTS = 86_400


@dataclass
class Spenders:
    """What a chain's requests so far have made of each account and spender. Each method returns the rule that its request breaks."""

    limits: dict[tuple[str, str], int] = field(default_factory=dict)
    revoked: set[tuple[str, str]] = field(default_factory=set)
    taken: dict[tuple[str, str], list[tuple[int, int]]] = field(default_factory=dict)

    def appoint(self, account: str, spender: str, daily_limit: int | None) -> str | None:
        """With no limit, it is a revocation."""
        pair = account, spender
        if pair in self.revoked or (daily_limit is None and pair not in self.limits):
            return "a spender was revived, or a stranger revoked"
        if daily_limit is None:
            self.revoked.add(pair)
        else:
            self.limits[pair] = daily_limit
        return None

    def spend(self, account: str, spender: str, slot: int, cost: int) -> str | None:
        pair = account, spender
        if pair in self.revoked or pair not in self.limits:
            return "signed without authority"
        self.taken[pair] = [each for each in self.taken.get(pair, []) if slot - each[0] <= DAY_SLOTS] + [(slot, cost)]
        return "over the daily limit" if sum(sats for _, sats in self.taken[pair]) > self.limits[pair] else None
