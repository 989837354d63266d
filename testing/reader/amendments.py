"""An amendment, as a request holds it and as the API shows it."""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from .encoding import Reader


class Fees(NamedTuple):
    fee_cap: int
    daily_fee_limit: int
    reserve_target: int


class Amendment(NamedTuple):
    """Its `change` is either new fee settings or a version of the rules."""

    number: int
    last_height: int
    devices: int
    weight_percent: int
    change: Fees | int

    @staticmethod
    def read(reader: Reader) -> "Amendment":
        terms = reader.number(4), reader.number(8), reader.number(1), reader.number(1)
        match reader.number(1):
            case 0:
                return Amendment(*terms, Fees(reader.number(8), reader.number(8), reader.number(8)))
            case 1:
                return Amendment(*terms, reader.number(4))
        raise ValueError("an amendment of an unknown kind")

    @staticmethod
    def from_api(fields: Mapping[str, Any]) -> "Amendment":
        change = Fees(**fields["change"]["fees"]) if "fees" in fields["change"] else fields["change"]["rules"]
        return Amendment(fields["number"], fields["last_height"], fields["devices"], fields["weight_percent"], change)


def has_its_turn(amendment: Amendment, waiting: Iterable[Amendment], rules: int) -> bool:
    """Whether it can be approved while those wait. From version 4 on, new rules do not wait for fee settings."""
    return all(rules >= 4 and isinstance(each.change, Fees) and not isinstance(amendment.change, Fees) for each in waiting)
