"""Larkspur's requests: what a client signs, and what a block records."""

from dataclasses import dataclass
from typing import NamedTuple

from .amendments import Amendment
from .encoding import Reader, borsh_bytes, digest, le, prefixed
from .watches import Watch

KINDS = ("transfer", "withdraw", "advertise", "cancel", "vote", "approve", "stamp", "watch", "amend", "appoint", "revoke")
CANCEL = b"\3"
# One of these may stand before an action.
NAMED, DUPLICATE, REVOCATION = 128, 129, 131
# This and a key may stand before that.
SPENDER = 130


def transfer_action(to: bytes, sats: int) -> bytes:
    return b"\0" + to + le(sats, 8)


def withdraw_action(script: bytes, sats: int) -> bytes:
    return b"\1" + borsh_bytes(prefixed(script)) + le(sats, 8)


def request_id(account: bytes, nonce: int, action: bytes, reference: str | None = None) -> bytes:
    plain = digest("payment-id", account + le(nonce, 8) + action)
    return digest("reference", plain + borsh_bytes(reference.encode())) if reference else plain


def withdrawal_id(account: bytes, nonce: int, script: bytes, sats: int, reference: str | None = None) -> bytes:
    return request_id(account, nonce, withdraw_action(script, sats), reference)


def named_id(account: bytes, action: bytes, reference: str) -> bytes:
    return digest("named-id", account + action + borsh_bytes(reference.encode()))


def signed_digest(genesis: bytes, id: bytes, max_fee: int, last_height: int | None = None) -> bytes:
    terms = genesis + id + le(max_fee, 8)
    return digest("request", terms) if last_height is None else digest("named-request", terms + le(last_height, 8))


class DeviceChange(NamedTuple):
    number: int
    seat: int
    key: str


@dataclass
class Request:
    """A recorded request. Keys, scripts and ids are in hex. The `id` of an advertisement is unique, but not the one that nodes report.

    A named one has a `last_height` and no `nonce`, and a revocation has neither. A duplicate keeps nothing of what was asked but the `signed_id`.
    """

    account: str
    nonce: int | None
    kind: str
    id: str = ""
    signed_id: str = ""
    last_height: int | None = None
    reference: str = ""
    signature: str = ""
    amount: int = 0
    max_fee: int = 0
    to: str | None = None
    script: str | None = None
    keep: int | None = None
    change: DeviceChange | None = None
    amendment: Amendment | None = None
    watch: Watch | None = None
    watch_fee: int = 0
    # The key that signed in place of the account's, and the one that is appointed or revoked.
    spender: str | None = None
    appointee: str | None = None
    daily_limit: int | None = None

    @staticmethod
    def read(reader: Reader) -> "Request":
        account, number, first = reader.take(32), reader.number(8), reader.number(1)
        spender = None
        if first == SPENDER:
            spender, first = reader.hex(32), reader.number(1)
        tag = reader.number(1) if first in (NAMED, DUPLICATE, REVOCATION) else first
        request, start = Request(account.hex(), number, KINDS[tag], spender=spender), reader.tell() - 1
        request.read_action(reader)
        action = reader.since(start)
        if request.kind == "withdraw":
            request.max_fee = reader.number(8)
        if first == DUPLICATE:
            request = Request(request.account, number, "duplicate")
        request.reference, request.signature = reader.borsh_bytes().decode(), reader.hex(64)
        if first == NAMED:
            request.nonce, request.last_height, id = None, number, named_id(account, action, request.reference)
        elif first == REVOCATION:
            request.nonce, id = None, named_id(account, action, request.reference)
        else:
            id = request_id(account, number, action, request.reference)
        request.id, request.signed_id = (digest("duplicate-id", id) if first == DUPLICATE else id).hex(), id.hex()
        return request

    def read_action(self, reader: Reader) -> None:
        match self.kind:
            case "transfer":
                self.to, self.amount = reader.hex(32), reader.number(8)
            case "withdraw":
                self.script, self.amount = Reader(reader.borsh_bytes()).prefixed().hex(), reader.number(8)
            case "advertise":
                reader.take(96 * reader.number(1))  # A replaced key and its consent.
            case "vote":
                self.keep = reader.number(4)
                reader.take(40)  # The block that it names.
            case "approve":
                self.change = DeviceChange(reader.number(4), reader.number(1), reader.hex(32))
                reader.take(68)  # The proof and the voters' epoch.
            case "amend":
                self.kind = "approve"  # As nodes report it.
                self.amendment = Amendment.read(reader)
                reader.take(4)  # The voters' epoch.
            case "stamp":
                reader.take(8)
            case "watch":
                self.watch, self.watch_fee = Watch.read(reader), reader.number(8)
            case "appoint":
                self.appointee, self.daily_limit = reader.hex(32), reader.number(8)
            case "revoke":
                self.appointee = reader.hex(32)
