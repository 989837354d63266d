"""A replay of Basalt's chain that trusts nothing in it."""

from reader.basalt import Block, merkle_root
from reader.encoding import hash256

COINBASE_MATURITY = 100


def mature_heights(blocks: list[Block]) -> dict[str, int]:
    """By txid, the height that gives each coinbase its hundredth confirmation. A grant has no witness, and can be spent at once."""
    mined = ((height, block.transactions[0]) for height, block in enumerate(blocks))
    return {tx.txid: height + COINBASE_MATURITY - 1 for height, tx in mined if any(each.witness for each in tx.inputs)}


def replay(blocks):
    """Returns the unspent coins, and what is wrong with the chain as `(reason, details)` pairs."""
    unspent, wrong, parent = {}, [], bytes(32)
    mature_at = mature_heights(blocks)
    for height, block in enumerate(blocks):
        if block.header[4:36] != parent or block.header[36:68] != merkle_root(block.transactions):
            wrong.append(("not a chain", f"block {height} does not commit to its parent and its transactions"))
        parent = hash256(block.header)
        if sum(tx.vbytes for tx in block.transactions) > 1_000_000:
            wrong.append(("too large", f"block {height}"))
        unspent.update(block.transactions[0].coins())
        for tx in block.transactions[1:]:
            spent = [unspent.pop(each.spends, None) for each in tx.inputs]
            if None in spent:
                wrong.append(("double spend", f"{tx.txid} spends a coin that is spent or never was"))
            elif sum(coin.sats for coin in spent) < sum(output.sats for output in tx.outputs):
                wrong.append(("money from nothing", tx.txid))
            if any(height <= mature_at.get(each.spends.txid, -1) for each in tx.inputs):
                wrong.append(("immature coinbase", f"{tx.txid} spends one at height {height}"))
            if tx.vbytes > 100_000:
                wrong.append(("too large", tx.txid))
            if height <= tx.lock_time and any(each.sequence != 0xFFFFFFFF for each in tx.inputs):
                wrong.append(("lock time", f"{tx.txid} is mined at {height} but locked until after {tx.lock_time}"))
            unspent.update(tx.coins())
    return unspent, wrong
