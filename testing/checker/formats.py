"""The rules of docs/formats.md for an election and for a deposit."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from reader.addresses import SignerSet
from reader.encoding import account_name
from reader.op_returns import in_proportion, read_forward_entries, read_memo, read_wrapped_memo

SAVED_DEPTH = 12


def elect(genesis, blocks):
    """The signer set of epoch 0 and of every election that has closed, void or not. `blocks` start at height 1."""
    params, federation = genesis["params"], genesis["federation"]
    length, delay = params["epoch_blocks"], params["emergency_delay_blocks"]

    def ranked(tally):
        seats = sorted(tally.items(), key=lambda seat: (-seat[1], seat[0]))[: params["committee_size"]]
        return [(bytes.fromhex(key), weight) for key, weight in seats]

    first = {member["key"]: member["weight"] for member in genesis["committee"]}
    sets = [SignerSet(0, federation, ranked(first), genesis["basalt"]["height"] + delay)]
    for epoch, (tally, unenrolled) in enumerate(tallies(length, blocks), 1):
        enrolled = {key: weight for key, weight in tally.items() if key not in unenrolled}
        sets.append(SignerSet(epoch, federation, ranked(enrolled), blocks[epoch * length - 1]["basalt_height"] + delay))
    return sets


def tallies(length: int, blocks: list[dict[str, Any]]) -> Iterator[tuple[Counter[str], set[str]]]:
    """Each closed election's weights, and those of its keys that cannot win because they have not enrolled."""
    successors: dict[str, str] = {}

    def heir(key: str) -> str:
        return heir(successors[key]) if key in successors else key

    for epoch in range(1, len(blocks) // length + 1):
        counted = blocks[(epoch - 1) * length : epoch * length]
        successors.update((each["old"], each["new"]) for block in counted for each in block.get("replaced", []))
        tally = Counter(heir(key) for block in counted for key in [block["producer"], *block.get("orphans", [])])
        if counted[0].get("enrolled") is None:
            yield tally, set()
        else:
            yield tally, set(tally) - {key for block in counted for key in block["enrolled"]}


def memo_entries(script):
    """The accounts and amounts that a script lists, if it is a memo."""
    return [(account_name(key), sats) for key, sats in read_memo(script)]


def forward_entries(script: bytes) -> list[tuple[str, int]]:
    """The same for either kind of a forward's memo."""
    return [(account_name(key), sats) for key, sats in read_forward_entries(script)]


def deposits_in(tx, signer_sets, rules_of):
    """Yields each output that is a deposit, with each account and its share. `rules_of` gives the version for the output's signer set."""
    named = Counter()
    for account, sats in (entry for output in tx.outputs for entry in memo_entries(output.script)):
        named[account] += sats
    to_vault = [(output.sats, signer_sets[output.script].epoch, vout) for vout, output in enumerate(tx.outputs) if output.script in signer_sets]
    looks_forwarded = len(tx.outputs) == 3 and (tx.outputs[1].script, tx.outputs[1].sats) == (tx.outputs[0].script, 330)
    meant, largest = named.copy(), max(to_vault, default=None)
    for key, sats in (entry for output in tx.outputs if to_vault for entry in read_wrapped_memo(output.script)):
        meant[account_name(key)] += sats
    for value, _, vout in to_vault:
        rules = rules_of(signer_sets[tx.outputs[vout].script])
        is_lenient = not looks_forwarded and rules >= 2
        shares = meant if is_lenient else named
        if is_lenient and len(shares) == 1:
            yield vout, *shares, value
        elif vout == largest[2] and shares.total() <= value:
            yield from ((vout, account, sats) for account, sats in shares.items())
        elif vout == largest[2] and is_lenient and rules >= 4:
            yield from ((vout, account, sats) for account, sats in in_proportion(shares, value).items())
