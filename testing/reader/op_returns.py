"""The two things that the vault reads in an `OP_RETURN`: a payout's commitment and a deposit's memo."""

import re
import struct
from collections.abc import Iterable
from typing import NamedTuple

from .basalt import Transaction
from .script import RETURN, data_in, push
from .taproot import pay_to

COMMITMENT_TAG, COMMITMENT = b"LKB", struct.Struct("<3sQQ32sQII")
LIMIT_TAG, LIMIT = b"LKL", struct.Struct("<3sQ")
SECOND_RULES_PREFIX = b"LK2"
LATER_RULES_PREFIX, LATER_RULES = b"LKR", struct.Struct("<3sI")
MEMO_TAG, MEMO_ENTRY = b"LKSD", struct.Struct("<32sQ")


class Commitment(NamedTuple):
    """A payout's second output: how far the queue is paid, the Larkspur block that it relies on, and what users pay."""

    paid: int
    height: int
    hash: str
    fees: int
    price: int
    deposit_fee: int
    handover: bytes = b""
    daily_fee_limit: int | None = None
    rules: int | None = None

    @staticmethod
    def parse(script: bytes) -> "Commitment | None":
        data, limit = data_in(script), None
        if script != RETURN + push(data):
            return None
        rules = None
        if data.startswith(SECOND_RULES_PREFIX):
            rules, data = 2, data.removeprefix(SECOND_RULES_PREFIX)
        elif data.startswith(LATER_RULES_PREFIX) and len(data) > LATER_RULES.size:
            rules, data = LATER_RULES.unpack_from(data)[1], data[LATER_RULES.size :]
        if data.startswith(LIMIT_TAG) and len(data) > LIMIT.size:
            data, limit = COMMITMENT_TAG + data[LIMIT.size :], LIMIT.unpack_from(data)[1]
        if len(data) < COMMITMENT.size or not data.startswith(COMMITMENT_TAG):
            return None
        _, paid, height, block, fees, price, deposit_fee = COMMITMENT.unpack_from(data)
        return Commitment(paid, height, block.hex(), fees, price, deposit_fee, data[COMMITMENT.size :], limit, rules)

    @staticmethod
    def of(tx: Transaction) -> "Commitment | None":
        return Commitment.parse(tx.outputs[1].script) if len(tx.outputs) > 1 else None

    def skipped(self) -> list[tuple[bytes, bool]]:
        """The script of each address that a handover lists, and whether it says that the set has lapsed."""
        listing = self.handover[8:]  # After `epoch` and `elected_at`.
        return [(pay_to(listing[at : at + 32]), listing[at + 32 : at + 33] == b"\1") for at in range(0, len(listing), 33)]

    def script(self) -> bytes:
        fields = self.paid, self.height, bytes.fromhex(self.hash), self.fees, self.price, self.deposit_fee
        tag = COMMITMENT_TAG if self.daily_fee_limit is None else LIMIT.pack(LIMIT_TAG, self.daily_fee_limit)
        if self.rules is not None:
            tag = (SECOND_RULES_PREFIX if self.rules == 2 else LATER_RULES.pack(LATER_RULES_PREFIX, self.rules)) + tag
        return RETURN + push(tag + COMMITMENT.pack(COMMITMENT_TAG, *fields)[len(COMMITMENT_TAG) :] + self.handover)


def read_memo(script: bytes) -> list[tuple[bytes, int]]:
    """The accounts' keys and the amounts that a script lists, if it is a memo."""
    data = data_in(script)
    if not data.startswith(MEMO_TAG) or len(data) % MEMO_ENTRY.size != len(MEMO_TAG):
        return []
    return list(MEMO_ENTRY.iter_unpack(data[len(MEMO_TAG) :]))


def read_wrapped_memo(script: bytes) -> list[tuple[bytes, int]]:
    """The same for an `OP_RETURN` whose data is the whole script of a memo, or spells that or its data in hex."""
    data = data_in(script)
    if not re.fullmatch(rb"([0-9a-fA-F]{2})+", data):
        return read_memo(data)
    data = bytes.fromhex(data.decode())
    return read_memo(data) or read_memo(RETURN + push(data))


def memo_script(entries: Iterable[tuple[bytes, int]]) -> bytes:
    return RETURN + push(MEMO_TAG + b"".join(MEMO_ENTRY.pack(*entry) for entry in entries))
