"""examples/exchange.py pays as a spender, and leaves open what that key may not pay."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4] / "examples"))
import exchange


def worker(key_file):
    return exchange.Exchange(exchange.read_key(key_file), "books.db", exchange.ACCOUNT)


def states():
    return dict(map(tuple, first.books.execute("SELECT reference, state FROM orders")))


first = worker("hot.key")
first.order("large", exchange.RECIPIENT, 900_000)
first.order("small", exchange.RECIPIENT, 9_000)
while states()["small"] == "open":
    first.pay()
    time.sleep(0.2)
assert states() == {"large": "open", "small": "paid"}, states()

try:
    worker("revoked.key").pay()
    raise AssertionError("a revoked key went on")
except SystemExit as stop:
    print(stop)
while worker("cold.key").pay():
    time.sleep(0.2)
assert states() == {"large": "paid", "small": "paid"}, states()
