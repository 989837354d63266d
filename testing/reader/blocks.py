"""Larkspur's blocks. Keys and hashes are in hex."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from .basalt import Outpoint
from .encoding import Reader, digest
from .requests import Request
from .snapshots import FIELD_TAG, SignedSnapshot
from .watches import Sighting, Watch, within_quotas

# By the `version` in genesis, whether the first block must have the extension.
STARTS_EXTENDED = {3: False, 4: True, 5: True, 6: True, 7: True}
# By the same, the version of the rules until an amendment.
FIRST_RULES = {3: 1, 4: 1, 5: 2, 6: 3, 7: 4}
# The flags in the byte after a body's orphans.
HAS_REWIND, HAS_EXTENSION, HAS_ANNEX = 1, 2, 4
ENROLMENTS_TAG, MAX_ENROLMENTS = 2, 33
MINED_TAG = 3


@dataclass
class Header:
    parent: str
    height: int
    slot: int
    rig: int
    producer: str
    basalt_height: int
    withdrawals: int
    price: int
    paid: int
    holder: int
    fees: int
    body: str
    hash: str
    signature: str

    @staticmethod
    def read(reader: Reader) -> "Header":
        start = reader.tell()
        return Header(
            parent=reader.hex(32),
            height=reader.number(8),
            slot=reader.number(8),
            rig=reader.number(4),
            producer=reader.hex(32),
            basalt_height=reader.number(4),
            withdrawals=reader.number(8),
            price=reader.number(8),
            paid=reader.number(8),
            holder=reader.number(4),
            fees=reader.number(8),
            body=reader.hex(32),
            hash=digest("header", reader.since(start)).hex(),
            signature=reader.hex(64),
        )


@dataclass
class Payment:
    """What a credit of version 3 of the rules says of its deposit. A payment to the vault's own address has no epoch."""

    outpoint: Outpoint
    paid: int
    epoch: int | None = None
    max_fee: int | None = None
    customer: int | None = None

    @staticmethod
    def read(reader: Reader) -> "Payment":
        outpoint, paid = Outpoint.read(Reader(reader.borsh_bytes())), reader.number(8)
        if not reader.number(1):
            return Payment(outpoint, paid)
        return Payment(outpoint, paid, reader.number(4), reader.number(8), reader.number(4) if reader.number(1) else None)


@dataclass
class Credit:
    number: int
    account: str
    amount: int
    txid: str
    vout: int
    basalt_height: int
    payment: Payment | None

    @staticmethod
    def read(reader: Reader) -> "Credit":
        number = reader.number(8)
        reader.take(32)  # The hash of the credit before.
        account, amount, deposit = reader.hex(32), reader.number(8), Outpoint.read(Reader(reader.borsh_bytes()))
        basalt_height = reader.number(4)
        added = reader.borsh_bytes()[32:]  # After the hash of that block.
        payment = Payment.read(Reader(added[5 if added[0] else 1 :])) if len(added) > 4 else None  # After `arrived_at`.
        return Credit(number, account, amount, deposit.txid, deposit.vout, basalt_height, payment)


@dataclass
class Extension:
    """The part of a body that follows the rewind."""

    watches: list[Watch] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)

    @staticmethod
    def read(reader: Reader) -> "Extension":
        return Extension(reader.borsh_list(Watch.read), reader.borsh_list(Sighting.read))


@dataclass
class Annex:
    """The last part of a body from version 3 of the rules on: that version, and each field's tag and bytes."""

    rules: int
    fields: list[tuple[int, bytes]] = field(default_factory=list)

    @staticmethod
    def read(reader: Reader) -> "Annex":
        return Annex(reader.number(4), reader.borsh_list(lambda each: (each.number(2), each.borsh_bytes())))

    def snapshot(self) -> SignedSnapshot | None:
        """The snapshot that it commits to, if it has that field and that is well formed."""
        try:
            return next((SignedSnapshot.decode(value) for tag, value in self.fields if tag == FIELD_TAG), None)
        except ValueError:
            return None

    def enrolled(self) -> list[bytes]:
        """The keys that it enrols, if it has that field and that is well formed."""
        value = dict(self.fields).get(ENROLMENTS_TAG, b"")
        count = int.from_bytes(value[:4], "little")
        keys = [value[start : start + 32] for start in range(4, len(value), 96)]
        return keys if len(value) == 4 + 96 * count and count <= MAX_ENROLMENTS and keys == sorted(set(keys)) else []

    def mined(self) -> int | None:
        """The mined count, if it has that field and that is well formed."""
        value = dict(self.fields).get(MINED_TAG, b"")
        return int.from_bytes(value, "little") if len(value) == 8 else None

    def is_under(self, rules: int) -> bool:
        tags = [FIELD_TAG] * bool(self.snapshot()) + [ENROLMENTS_TAG] * bool(self.enrolled())
        tags += [MINED_TAG] * (rules >= 4 and self.mined() is not None)
        return self.rules == rules >= 3 and [tag for tag, _ in self.fields] == tags


@dataclass
class Block(Header):
    credits: list[Credit]
    requests: list[Request]
    orphans: list[Header]
    flags: int
    undone: list[Credit]
    extension: Extension | None
    annex: Annex | None
    # Whether the header commits to this body, and how many bytes follow its last field.
    intact: bool
    unread: int

    @staticmethod
    def decode(data: bytes) -> "Block":
        reader = Reader(data)
        header = Header.read(reader)
        start = reader.tell()
        credits, requests, orphans = reader.borsh_list(Credit.read), reader.borsh_list(Request.read), reader.borsh_list(Header.read)
        flags = reader.number(1)
        undone = read_rewind(reader) if flags & HAS_REWIND else []
        extension = Extension.read(reader) if flags & HAS_EXTENSION else None
        end = reader.tell() if flags & HAS_ANNEX else len(data)
        annex, body = Annex.read(reader) if flags & HAS_ANNEX else None, digest("body", data[start:end])
        return Block(
            **vars(header),
            intact=(digest("annexed-body", body + data[end:]) if annex else body).hex() == header.body,
            credits=credits,
            requests=requests,
            orphans=orphans,
            flags=flags,
            undone=undone,
            extension=extension,
            annex=annex,
            unread=len(data) - reader.tell(),
        )


def read_rewind(reader: Reader) -> list[Credit]:
    undone = reader.borsh_list(Credit.read)
    if reader.number(1):
        Credit.read(reader)  # The newest one that is kept.
    return undone


def format_errors(
    version: int, chain: Iterable[Block], amended: Mapping[int, int], epoch_blocks: int
) -> Iterator[tuple[Block, str | None]]:
    """Each block from height 1 on, with what is wrong with its format under that version of genesis.

    `amended` has each later version of the rules, by the height of the block that brought it into force.
    """
    must_extend, rules = STARTS_EXTENDED.get(version), FIRST_RULES.get(version, 0)
    known: dict[int, tuple[str, int]] = {}
    rules_of_set = {0: rules}
    for block in chain:
        snapshot = block.annex.snapshot() if block.annex else None
        if version not in STARTS_EXTENDED:
            yield block, "is of an unknown version"
        elif not block.intact:
            yield block, "has another body than its header names"
        elif block.unread or block.flags & ~(HAS_REWIND | HAS_EXTENSION | HAS_ANNEX):
            yield block, "has bytes or flags that mean nothing"
        elif must_extend and block.extension is None:
            yield block, "lacks the extension"
        elif not (block.annex.is_under(rules) if block.annex else rules < 3):
            yield block, f"has another annex than version {rules} of the rules requires"
        elif snapshot and known.get(snapshot.height) != (snapshot.block, snapshot.basalt_height):
            yield block, "commits to a snapshot of no earlier block"
        elif block.extension and not within_quotas(block.extension.watches, block.extension.sightings, block.basalt_height):
            yield block, "has watches or sightings beyond its quota"
        elif block.extension and any(rules_of_set.get(sighting.epoch, 0) >= 3 for sighting in block.extension.sightings):
            yield block, "sights a payment to a set that was elected under version 3 of the rules"
        else:
            yield block, None
        known[block.height] = block.hash, block.basalt_height
        must_extend = must_extend or block.extension is not None
        if block.height % epoch_blocks == 0:
            rules_of_set[block.height // epoch_blocks] = rules
        rules = amended.get(block.height, rules)
