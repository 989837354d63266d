"""The mined count, from which version 4 of the rules measures the backlog. See Fees in docs/formats.md."""

from dataclasses import dataclass


@dataclass
class MinedCount:
    """Follows the count from genesis on, one block at a time."""

    backlog_per_doubling: int
    max_tx_size: int
    count: int = 0

    def follow(self, stated: int | None, paid: int, recorded: int, *, has_withdrawals: bool) -> bool:
        """Whether the next block may state that. It repeats `paid` from the buried baton, and has `recorded` withdrawals before it."""

        def bounded(count: int) -> int:
            return max(paid, min(count, paid + 5 * self.max_tx_size // 31, recorded))

        before, step = max(self.count, paid), max(1, self.backlog_per_doubling // 4)
        unstated = paid if has_withdrawals else bounded(before)
        count = unstated if stated is None else stated
        self.count = count if count > paid else 0
        return bounded(before - step) <= count <= bounded(before + step)
