"""The register of the faults that `plant.py` plants."""

from collections.abc import Callable
from typing import TypeVar

from record import Record

Found = TypeVar("Found")
Plant = Callable[[Record], None]
PLANTS: dict[Plant, tuple[str, ...]] = {}


def caught_by(*checks: str) -> Callable[[Plant], Plant]:
    def register(plant: Plant) -> Plant:
        PLANTS[plant] = checks
        return plant

    return register


class NothingToPlantError(Exception):
    """The record lacks the act that a fault belongs in."""


def needs(something: Found) -> Found:
    if not something:
        raise NothingToPlantError
    return something
