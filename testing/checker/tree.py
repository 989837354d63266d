"""The aggregate keys of an address, and the trees of their leaves, as docs/formats.md specifies them."""

import heapq
from fractions import Fraction
from functools import cache
from hashlib import sha256
from itertools import combinations
from math import comb
from typing import NamedTuple

import taproot

MAX_COALITIONS, MAX_ONE_KEY_LEAVES = 1536, 64
ODDS_BY_SIZE = (1024, 32, 1)


class Coalition(NamedTuple):
    keys: tuple
    count: int
    odds: int


class Tree(NamedTuple):
    internal_key: bytes
    key_path: tuple  # The keys of those who sign for it.
    roots: list  # Of the two-key leaves, and then of the one-key leaves if there are any.
    signers: dict  # For each aggregate key in a leaf, the keys that it is made of.


def outages_of(weights, needed):
    seats = len(weights)
    most = max(size for size in range(7) if sum(comb(seats, smaller) for smaller in range(size + 1)) <= 65536)
    sets = (each for size in range(most + 1) for each in combinations(reversed(range(seats)), size))
    tolerated = sum(weights) - needed
    return [each for each in sets if sum(weights[seat] for seat in each) <= tolerated]


def coalitions_of(keys, weights, needed):
    """A set of outages is one integer, with a bit for each. That is what makes this quick enough in Python."""
    outages = outages_of(weights, needed)

    def those(holds):
        return int("".join("01"[holds(outage)] for outage in reversed(outages)), 2)

    having = [those(lambda outage: seat in outage) for seat in range(len(weights))]
    of_size = [those(lambda outage: len(outage) == size) for size in range(len(ODDS_BY_SIZE))]
    still_open, coalitions = (1 << len(outages)) - 1, []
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
        odds = sum(each * (covered & sized).bit_count() for each, sized in zip(ODDS_BY_SIZE, of_size))
        coalitions.append(Coalition(tuple(keys[seat] for seat in seats), covered.bit_count(), odds))
    return coalitions


def huffman(scores):
    """Returns a function from the nodes that have these scores to their root."""
    heap, joins = sorted((score, number) for number, score in enumerate(scores)), []
    while len(heap) > 1:
        (left_score, left), (right_score, right) = heapq.heappop(heap), heapq.heappop(heap)
        heapq.heappush(heap, (left_score + right_score, len(scores) + len(joins)))
        joins.append((left, right))

    def root(nodes):
        for left, right in joins:
            nodes.append(taproot.branch(nodes[left], nodes[right]))
        return nodes[-1]

    return root


@cache
def layer_of(keys, weights, needed):
    """Each coalition by its aggregate key, in their order."""
    return {taproot.aggregate(each.keys): each for each in coalitions_of(keys, weights, needed)}


def two_key_root(devices, members):
    start = taproot.tag_prefix("TapLeaf") + bytes([taproot.LEAF_VERSION, 68])
    starts = [start + b"\x20" + key + b"\xad" for key in devices]
    subtree = huffman([each.count for each in devices.values()])
    ends = (b"\x20" + key + b"\xac" for key in members)
    roots = [subtree([sha256(start + end).digest() for start in starts]) for end in ends]
    return huffman([each.count for each in members.values()])(roots)


@cache
def tree_of(device_keys, devices_needed, committee, weight_needed):
    """`committee` is `(key, weight)` for each member, heaviest first."""
    devices = layer_of(device_keys, (1,) * len(device_keys), devices_needed)
    members = layer_of(*zip(*committee), weight_needed)
    likely = [[each for each in layer.values() if each.odds] for layer in (devices, members)]
    (key_path, _), *pairs = [(left.keys + right.keys, left.odds * right.odds) for left in likely[0] for right in likely[1]]
    pairs = sorted(pairs, key=lambda pair: -pair[1])[:MAX_ONE_KEY_LEAVES]
    one_key = {taproot.aggregate(keys): keys for keys, _ in pairs}

    roots = [two_key_root(devices, members)]
    if pairs:
        roots.append(huffman([odds for _, odds in pairs])([taproot.leaf_hash(b"\x20" + key + b"\xac") for key in one_key]))
    signers = one_key | {key: each.keys for layer in (devices, members) for key, each in layer.items()}
    return Tree(taproot.aggregate(key_path), key_path, roots, signers)
