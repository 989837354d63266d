"""The rules on references and last heights."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from .encoding import digest, le

FIRST_RULES_WITH_MARKS = 4


class Use(NamedTuple):
    """A recorded request, with its block's height, whether that block has the extension, and the version of its rules."""

    id: str
    kind: str
    account: str
    reference: str | None
    last_height: int | None
    height: int
    extended: bool
    rules: int


def case_mark(reference: str) -> str:
    return "case-" + digest("case-mark", le(len(reference), 4) + reference.lower().encode()).hex()[:32]


def reference_errors(chain: Iterable[Use]) -> Iterator[tuple[Use, str | None]]:
    """Each request of a chain that those rules bear on, with the rule that it breaks."""
    used = set()
    for use in chain:
        if use.reference or use.last_height is not None or use.kind == "duplicate":
            yield use, broken_rule(use, (use.account, use.reference) in used)
            used.add((use.account, use.reference))
        text = use.reference or ""
        if use.rules >= FIRST_RULES_WITH_MARKS and use.kind != "duplicate" and text.lower() != text != text.upper():
            used.add((use.account, case_mark(text)))


def broken_rule(use: Use, is_repeat: bool) -> str | None:
    is_duplicate = use.kind == "duplicate"
    if not use.extended:
        return "a new kind of request in an old block" if is_duplicate or use.last_height is not None else None
    if not use.reference:
        return "a reference is missing"
    if use.last_height is not None and use.last_height < use.height:
        return "recorded after its last height"
    if is_duplicate:
        return None if is_repeat and use.last_height is None else "a false duplicate"
    return "a reference was used twice" if is_repeat else None
