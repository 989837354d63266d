"""What blocks record about deposit addresses. Keys are in hex."""

from typing import NamedTuple

from .basalt import Outpoint
from .encoding import Reader

MOST_WATCHES, MOST_SIGHTINGS, MOST_BURIED_HEIGHTS, BURIED = 32, 256, 4, 6
CHEAP_ADDRESSES, ADDRESSES_PER_DOUBLING = 2**20, 2**18


class Watch(NamedTuple):
    """Without `customers` it names the account's plain address."""

    epoch: int
    account: str
    max_fee: int
    customers: range | None

    @staticmethod
    def read(reader: Reader) -> "Watch":
        epoch, account, max_fee = reader.number(4), reader.hex(32), reader.number(8)
        return Watch(epoch, account, max_fee, range(reader.number(4), reader.number(4) + 1) if reader.number(1) else None)

    def addresses(self) -> int:
        return 1 if self.customers is None else len(self.customers)


class Sighting(NamedTuple):
    """A producer's word that the Basalt block at `height` made a payment, or spent it."""

    height: int
    spent: bool
    outpoint: Outpoint
    amount: int
    epoch: int
    account: str
    max_fee: int
    customer: int | None

    @staticmethod
    def read(reader: Reader) -> "Sighting":
        return Sighting(
            height=reader.number(4),
            spent=bool(reader.number(1)),
            outpoint=Outpoint.read(Reader(reader.borsh_bytes())),
            amount=reader.number(8),
            epoch=reader.number(4),
            account=reader.hex(32),
            max_fee=reader.number(8),
            customer=reader.number(4) if reader.number(1) else None,
        )


def price_of_addresses(bought: int, addresses: int) -> int:
    """What `addresses` more cost for an epoch for which `bought` have been bought."""

    def of_first(count: int) -> int:
        steps, rest = divmod(max(0, count - CHEAP_ADDRESSES), ADDRESSES_PER_DOUBLING)
        return min(count, CHEAP_ADDRESSES) + ADDRESSES_PER_DOUBLING * ((2 << steps) - 2) + rest * (2 << steps)

    return of_first(bought + addresses) - of_first(bought)


def within_quotas(watches: list[Watch], sightings: list[Sighting], buried: int) -> bool:
    """Whether a block whose header names the Basalt height `buried` may record all these for free."""
    heights = {sighting.height for sighting in sightings}
    return (
        len(watches) <= MOST_WATCHES
        and all(watch.addresses() == 1 for watch in watches)
        and len(sightings) <= MOST_SIGHTINGS
        and sum(height <= buried for height in heights) <= MOST_BURIED_HEIGHTS
        and all(height < buried + BURIED for height in heights)
    )
