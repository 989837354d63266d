"""What docs/formats.md and docs/api.md say: the election, a signer set's address, the commitment, the memo, a request's id."""

import struct
from collections import Counter
from functools import cached_property, reduce
from typing import NamedTuple

from embit import bech32

import taproot
from tree import tree_of

CHECKSIG, CHECKSIGADD, AT_LEAST, VERIFY, SWAP, IF, ADD, ENDIF, CHECKLOCKTIMEVERIFY, DROP_TWO = (
    bytes([code]) for code in (0xAC, 0xBA, 0xA2, 0x69, 0x7C, 0x63, 0x93, 0x68, 0xB1, 0x6D)
)
SAVED_DEPTH = 12
CANCEL = b"\x03"


def digest(tag, message):
    return taproot.tagged("larkspur/" + tag, message)


def push(data):
    if len(data) > 0xFF:
        return b"\x4d" + struct.pack("<H", len(data)) + data
    return (b"\x4c" if len(data) > 75 else b"") + bytes([len(data)]) + data


def number(value):
    if value <= 16:
        return bytes([0x50 + value if value else 0])
    return push(value.to_bytes(value.bit_length() // 8 + 1, "little"))


class Leaf(NamedTuple):
    script: bytes
    hash: bytes
    devices_needed: int
    weight_needed: int
    not_before: int


class SignerSet:
    """An epoch's signers, with the address that they must have. `members` are `(key, weight)`, heaviest first."""

    def __init__(self, epoch, federation, members, deadline):
        self.epoch, self.members, self.deadline = epoch, members, deadline
        self.devices = [bytes.fromhex(key) for key in federation["devices"]]
        total = sum(weight for _, weight in members)
        self.normal = self._leaf(b"", federation["threshold"], total // 2 + 1, 0)
        lock = number(deadline) + CHECKLOCKTIMEVERIFY + number(epoch) + DROP_TWO
        self.emergency = self._leaf(lock, federation["emergency_threshold"], total // 3 + 1, deadline)

    @cached_property
    def tree(self):
        return tree_of(tuple(self.devices), self.normal.devices_needed, tuple(self.members), self.normal.weight_needed)

    @cached_property
    def merkle_root(self):
        return reduce(taproot.branch, [self.normal.hash, self.emergency.hash, *self.tree.roots])

    @cached_property
    def output_key(self):
        """With its parity."""
        return taproot.output_key(self.tree.internal_key, self.merkle_root)

    def deposit_script(self, account, max_fee):
        """The output script of an account's deposit address."""
        root = taproot.branch(self.merkle_root, reclaim_leaf_hash(account, max_fee))
        return b"\x51\x20" + taproot.output_key(self.tree.internal_key, root)[0]

    @cached_property
    def script(self):
        return b"\x51\x20" + self.output_key[0]

    def _leaf(self, script, devices_needed, weight_needed, not_before):
        for seat, key in enumerate(self.devices):
            script += push(key) + (CHECKSIGADD if seat else CHECKSIG)
        script += number(devices_needed) + AT_LEAST + VERIFY + number(0)
        for key, weight in self.members:
            script += SWAP + push(key) + CHECKSIG + IF + number(weight) + ADD + ENDIF
        script += number(weight_needed) + AT_LEAST
        return Leaf(script, taproot.leaf_hash(script), devices_needed, weight_needed, not_before)

    def control_block(self, leaf):
        other = self.emergency if leaf is self.normal else self.normal
        return self._control_prefix() + other.hash + b"".join(self.tree.roots)

    def commits_to(self, script, control_block, deposit_key=None):
        """Whether the control block proves that `script` is a leaf of this set, at its own address or at the one with that output key."""
        proof = [control_block[at : at + 32] for at in range(33, len(control_block), 32)]
        key = deposit_key or self.output_key[0]
        above = proof[-1:] if key != self.output_key[0] else []
        root = reduce(taproot.branch, proof[: len(proof) - len(above)], taproot.leaf_hash(script))
        found, parity = taproot.output_key(self.tree.internal_key, reduce(taproot.branch, above, root))
        return (root, found, control_block[:33]) == (self.merkle_root, key, bytes([taproot.LEAF_VERSION | parity]) + self.tree.internal_key)

    def _control_prefix(self):
        return bytes([taproot.LEAF_VERSION | self.output_key[1]]) + self.tree.internal_key

    def largest_input_vbytes(self):
        seats = len(self.devices) + len(self.members)
        signatures = self.normal.devices_needed + len(self.members)
        return 41 + (1 + seats + 64 * signatures + 3 + len(self.normal.script) + 1 + len(self.control_block(self.normal))) / 4


def reclaim_leaf_hash(account, max_fee):
    return taproot.leaf_hash(b"\x08" + struct.pack("<Q", max_fee) + bytes.fromhex("7502f003b27520") + key_bytes(account) + b"\xac")


def elect(genesis, blocks):
    """The signer set of epoch 0 and of every election that has closed, void or not. `blocks` start at height 1."""
    params, federation = genesis["params"], genesis["federation"]
    length, delay = params["epoch_blocks"], params["emergency_delay_blocks"]

    def ranked(tally):
        seats = sorted(tally.items(), key=lambda seat: (-seat[1], seat[0]))[: params["committee_size"]]
        return [(bytes.fromhex(key), weight) for key, weight in seats]

    first = {member["key"]: member["weight"] for member in genesis["committee"]}
    sets = [SignerSet(0, federation, ranked(first), genesis["basalt"]["height"] + delay)]
    successors = {}

    def heir(key):
        return heir(successors[key]) if key in successors else key

    for epoch in range(1, len(blocks) // length + 1):
        counted = blocks[(epoch - 1) * length : epoch * length]
        successors.update((each["old"], each["new"]) for block in counted for each in block.get("replaced", []))
        tally = Counter(heir(key) for block in counted for key in [block["producer"], *block.get("orphans", [])])
        sets.append(SignerSet(epoch, federation, ranked(tally), counted[-1]["basalt_height"] + delay))
    return sets


class Commitment(NamedTuple):
    """A payout's second output: how far the queue is paid, the Larkspur block that it relies on, and what users pay."""

    paid: int
    height: int
    hash: str
    fees: int
    price: int
    deposit_fee: int
    handover: bytes = b""

    @staticmethod
    def of(tx):
        script = tx.outputs[1].script if len(tx.outputs) > 1 else b""
        data = script[{b"\x4c": 3, b"\x4d": 4}.get(script[1:2], 2) :]
        if len(data) < 67 or not data.startswith(b"LKB") or script != b"\x6a" + push(data):
            return None
        return Commitment(*struct.unpack("<QQ", data[3:19]), data[19:51].hex(), *struct.unpack("<QII", data[51:67]), data[67:])

    def skipped(self):
        """The script of each address that a handover lists, and whether it says that the set has lapsed."""
        return [(b"\x51\x20" + self.handover[at : at + 32], self.handover[at + 32 : at + 33] == b"\1") for at in range(8, len(self.handover), 33)]

    def script(self):
        queue = struct.pack("<QQ", self.paid, self.height) + bytes.fromhex(self.hash)
        money = struct.pack("<QII", self.fees, self.price, self.deposit_fee)
        return b"\x6a" + push(b"LKB" + queue + money + self.handover)


def account_name(key):
    return bech32.bech32_encode(bech32.Encoding.BECH32M, "lark", bech32.convertbits(key, 8, 5))


def key_bytes(text, prefix="lark"):
    encoding, found, data = bech32.bech32_decode(text)
    if (encoding, found) != (bech32.Encoding.BECH32M, prefix):
        raise ValueError(f"not a {prefix}1… key")
    return bytes(bech32.convertbits(data, 5, 8, False))


def secret_in(key_file):
    return key_bytes(key_file.read_text().split("#")[0].strip(), "larksecret")


def memo_entries(script):
    """The accounts and amounts that a script lists, if it is a memo. Its one push need not be in the shortest form."""
    width = {b"\x4c": 1, b"\x4d": 2, b"\x4e": 4}.get(script[1:2], 0)
    length, data = int.from_bytes(script[2 : 2 + width] if width else script[1:2], "little"), script[2 + width :]
    is_one_push = script[:1] == b"\x6a" and script[1:2] <= b"\x4e" and length == len(data)
    if not (is_one_push and data.startswith(b"LKSD") and len(data) % 40 == 4):
        return []
    return [(account_name(key), sats) for key, sats in struct.iter_unpack("<32sQ", data[4:])]


def deposits_in(tx, signer_sets):
    """Yields the output that backs the transaction's memo, with each account and all that is named for it."""
    named = Counter()
    for account, sats in (entry for output in tx.outputs for entry in memo_entries(output.script)):
        named[account] += sats
    to_vault = ((output.sats, signer_sets[output.script].epoch, vout) for vout, output in enumerate(tx.outputs) if output.script in signer_sets)
    backing, _, vout = max(to_vault, default=(-1, None, None))
    if named.total() <= backing:
        yield from ((vout, account, sats) for account, sats in named.items())


def withdrawal_id(account, nonce, script, sats, reference=None):
    action = struct.pack("<BIB", 1, len(script) + 1, len(script)) + script + struct.pack("<Q", sats)
    id = request_id(account, nonce, action)
    return digest("reference", id + struct.pack("<I", len(reference)) + reference.encode()) if reference else id


def request_id(account, nonce, action):
    return digest("payment-id", account + struct.pack("<Q", nonce) + action)
