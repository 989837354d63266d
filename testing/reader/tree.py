"""The aggregate keys of an address, and the trees of their leaves, as docs/formats.md specifies them."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from fractions import Fraction
from functools import cache
from hashlib import sha256
from itertools import combinations
from math import comb
from typing import NamedTuple

from . import taproot
from .encoding import tag_prefix
from .script import CHECKSIG, CHECKSIGVERIFY, push

MAX_COALITIONS, MAX_ONE_KEY_LEAVES = 1536, 64
ODDS_BY_SIZE = (1024, 32, 1)

Keys = tuple[bytes, ...]


class Coalition(NamedTuple):
    keys: Keys
    covered: int  # Its count, in the words of docs/formats.md.
    odds: int


class Tree(NamedTuple):
    internal_key: bytes
    key_path: Keys  # The keys of those who sign for it.
    roots: list[bytes]  # Of the two-key leaves, and then of the one-key leaves if there are any.
    signers: dict[bytes, Keys]  # For each aggregate key in a leaf, the keys that it is made of.


def outages_of(weights: Sequence[int], needed: int) -> list[tuple[int, ...]]:
    seats = len(weights)
    most = max(size for size in range(7) if sum(comb(seats, smaller) for smaller in range(size + 1)) <= 65536)
    sets = (each for size in range(most + 1) for each in combinations(reversed(range(seats)), size))
    tolerated = sum(weights) - needed
    return [each for each in sets if sum(weights[seat] for seat in each) <= tolerated]


def coalitions_of(keys: Keys, weights: Sequence[int], needed: int) -> list[Coalition]:
    """A set of outages is one integer, with a bit for each. That is what makes this quick enough in Python."""
    outages = outages_of(weights, needed)

    def those(bits: Iterable[bool]) -> int:
        return int("".join("01"[bit] for bit in bits)[::-1], 2)

    having = [those(seat in outage for outage in outages) for seat in range(len(weights))]
    of_size = [those(len(outage) == size for outage in outages) for size in range(len(ODDS_BY_SIZE))]
    still_open = (1 << len(outages)) - 1
    coalitions: list[Coalition] = []
    while still_open and len(coalitions) < MAX_COALITIONS:
        first = outages[(still_open & -still_open).bit_length() - 1]
        seats = [seat for seat in range(len(weights)) if seat not in first]
        while True:
            once = twice = 0
            for seat in seats:
                once, twice = once | having[seat], twice | once & having[seat]
            slack = sum(weights[seat] for seat in seats) - needed
            spare = [seat for seat in seats if weights[seat] <= slack]
            if not spare:
                break
            nearly = still_open & (once ^ twice)
            seats.remove(max(spare, key=lambda seat: (Fraction(1 + (nearly & having[seat]).bit_count(), weights[seat]), seat)))
        covered, still_open = still_open & ~once, still_open & once
        odds = sum(each * (covered & sized).bit_count() for each, sized in zip(ODDS_BY_SIZE, of_size, strict=True))
        coalitions.append(Coalition(tuple(keys[seat] for seat in seats), covered.bit_count(), odds))
    return coalitions


def huffman(scores: Sequence[int]) -> Callable[[list[bytes]], bytes]:
    """Returns a function from the nodes that have these scores to their root."""
    heap = sorted((score, number) for number, score in enumerate(scores))
    joins: list[tuple[int, int]] = []
    while len(heap) > 1:
        (left_score, left), (right_score, right) = heapq.heappop(heap), heapq.heappop(heap)
        heapq.heappush(heap, (left_score + right_score, len(scores) + len(joins)))
        joins.append((left, right))

    def root(nodes: list[bytes]) -> bytes:
        for left, right in joins:
            nodes.append(taproot.branch(nodes[left], nodes[right]))
        return nodes[-1]

    return root


@cache
def layer_of(keys: Keys, weights: tuple[int, ...], needed: int) -> dict[bytes, Coalition]:
    """Each coalition by its aggregate key, in their order."""
    return {taproot.aggregate(each.keys): each for each in coalitions_of(keys, weights, needed)}


def one_key_leaf(key: bytes) -> bytes:
    return push(key) + CHECKSIG


def two_key_leaf(devices: bytes, members: bytes) -> bytes:
    return push(devices) + CHECKSIGVERIFY + one_key_leaf(members)


def two_key_root(devices: dict[bytes, Coalition], members: dict[bytes, Coalition]) -> bytes:
    """There are up to two million leaves, so each is hashed from two halves that are made beforehand."""
    start = tag_prefix("TapLeaf") + bytes([taproot.LEAF_VERSION, 68])
    starts = [start + push(key) + CHECKSIGVERIFY for key in devices]
    subtree = huffman([each.covered for each in devices.values()])
    ends = (one_key_leaf(key) for key in members)
    roots = [subtree([sha256(start + end).digest() for start in starts]) for end in ends]
    return huffman([each.covered for each in members.values()])(roots)


@cache
def tree_of(device_keys: Keys, devices_needed: int, committee: tuple[tuple[bytes, int], ...], weight_needed: int) -> Tree:
    """`committee` is `(key, weight)` for each member, heaviest first."""
    devices = layer_of(device_keys, (1,) * len(device_keys), devices_needed)
    members = layer_of(*zip(*committee, strict=True), weight_needed)
    likely = [[each for each in layer.values() if each.odds] for layer in (devices, members)]
    (key_path, _), *pairs = [(left.keys + right.keys, left.odds * right.odds) for left in likely[0] for right in likely[1]]
    pairs = sorted(pairs, key=lambda pair: -pair[1])[:MAX_ONE_KEY_LEAVES]
    one_key = {taproot.aggregate(keys): keys for keys, _ in pairs}

    roots = [two_key_root(devices, members)]
    if pairs:
        roots.append(huffman([odds for _, odds in pairs])([taproot.leaf_hash(one_key_leaf(key)) for key in one_key]))
    signers = one_key | {key: each.keys for layer in (devices, members) for key, each in layer.items()}
    return Tree(taproot.aggregate(key_path), key_path, roots, signers)
