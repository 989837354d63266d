"""A replay of Basalt's chain that trusts nothing in it."""

from reader.basalt import merkle_root
from reader.encoding import hash256


def replay(blocks):
    """Returns the unspent coins, and what is wrong with the chain as `(reason, details)` pairs."""
    unspent, wrong, parent = {}, [], bytes(32)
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
            if tx.vbytes > 100_000:
                wrong.append(("too large", tx.txid))
            if height <= tx.lock_time and any(each.sequence != 0xFFFFFFFF for each in tx.inputs):
                wrong.append(("lock time", f"{tx.txid} is mined at {height} but locked until after {tx.lock_time}"))
            unspent.update(tx.coins())
    return unspent, wrong
