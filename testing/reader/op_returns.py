"""What the vault reads in an `OP_RETURN`: a payout's commitment, a deposit's memo and a forward's."""

import re
import struct
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from .basalt import Transaction
from .encoding import Reader, le
from .script import RETURN, data_in, push
from .taproot import pay_to

COMMITMENT_TAG, COMMITMENT = b"LKB", struct.Struct("<3sQQ32sQII")
LIMIT_TAG, LIMIT = b"LKL", struct.Struct("<3sQ")
SECOND_RULES_PREFIX = b"LK2"
LATER_RULES_PREFIX, LATER_RULES = b"LKR", struct.Struct("<3sI")
MEMO_TAG, MEMO_ENTRY = b"LKSD", struct.Struct("<32sQ")
FORWARD_TAG = b"LKSF"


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


class NamedPayment(NamedTuple):
    """An entry of a forward's memo: the terms of a deposit address, and what was paid to it."""

    account: bytes
    max_fee: int
    customer: int | None
    paid: int


class ForwardMemo(NamedTuple):
    """The memo of a signer set that was elected under version 3 of the rules."""

    epoch: int
    charge: int
    payments: list[NamedPayment]

    @staticmethod
    def parse(script: bytes) -> "ForwardMemo | None":
        data, accounts = data_in(script), []
        if not data.startswith(FORWARD_TAG):
            return None
        reader = Reader(data.removeprefix(FORWARD_TAG))
        try:
            memo = ForwardMemo(reader.number(4), reader.number(8), [])
            while reader.tell() < len(data) - len(FORWARD_TAG):
                if not (number := _read_leb128(reader)):
                    accounts.append(reader.take(32))
                max_fee = 2 ** (min(bit, 65) - 1) if (bit := _read_leb128(reader)) else _read_leb128(reader)
                customer = _read_leb128(reader)
                memo.payments.append(NamedPayment(accounts[number - 1], max_fee, customer - 1 if customer else None, _read_leb128(reader)))
        except (ValueError, IndexError):
            return None
        fits = all(max(each.max_fee, each.paid) < 2**64 and (each.customer or 0) < 2**32 for each in memo.payments)
        return memo if fits and memo.script() == script else None

    def script(self) -> bytes:
        data, numbers = FORWARD_TAG + le(self.epoch, 4) + le(self.charge, 8), dict[bytes, int]()
        for account, max_fee, customer, paid in self.payments:
            data += _leb128(numbers[account]) if account in numbers else b"\0" + account
            numbers.setdefault(account, len(numbers) + 1)
            data += _leb128(max_fee.bit_length()) if max_fee.bit_count() == 1 else b"\0" + _leb128(max_fee)
            data += _leb128(0 if customer is None else customer + 1) + _leb128(paid)
        return RETURN + push(data)


def _leb128(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([128 + number % 128]) + _leb128(number // 128)


def _read_leb128(reader: Reader) -> int:
    number = shift = 0
    while (byte := reader.number(1)) >= 128:
        number, shift = number + ((byte - 128) << shift), shift + 7
    return number + (byte << shift)


def read_forward_entries(script: bytes) -> list[tuple[bytes, int]]:
    """Each payment's account and what that is to get, whichever memo a forward has."""
    memo = ForwardMemo.parse(script)
    return [(each.account, each.paid - memo.charge) for each in memo.payments] if memo else read_memo(script)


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


def in_proportion(amounts: Mapping[str, int], value: int) -> dict[str, int]:
    """Each account's share of an output that is short of its memo, under version 4."""
    named = {account: min(amount, 2**64 - 1) for account, amount in amounts.items()}
    total = sum(named.values())
    return {account: amount * value // total for account, amount in named.items()}
