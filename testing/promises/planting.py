"""The register of the faults that `plant.py` plants."""

from collections.abc import Callable

from record import Record

Plant = Callable[[Record], None]
PLANTS: dict[Plant, tuple[str, ...]] = {}


def caught_by(*checks: str) -> Callable[[Plant], Plant]:
    def register(plant: Plant) -> Plant:
        PLANTS[plant] = checks
        return plant

    return register


def needs(something: object) -> None:
    """A fault that would change nothing in this record is not planted, as if its own search had found nothing."""
    if not something:
        raise LookupError
