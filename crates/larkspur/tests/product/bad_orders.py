"""examples/exchange.py keeps no order that it refuses, and pays the others although its books hold a faulty one."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4] / "examples"))
import exchange

worker, script = exchange.Exchange(exchange.read_key("wallet.key"), ":memory:"), exchange.RECIPIENT
references = [17, "", "order 1", "caf\u00e9", "a" * 65]
amounts = [-1, 0.29 * 1e8, "50000", 2**63]
faulty = [(it, script, 50_000) for it in references] + [("a", script, it) for it in amounts] + [("a", script.hex(), 50_000)]
for terms in faulty:
    try:
        worker.order(*terms)
    except ValueError:
        continue
    raise AssertionError(f"{terms} was taken")
assert not worker.books.execute("SELECT * FROM orders").fetchall()

for reference, amount in [(None, 50_000), ("order 1", 50_000), ("order-2", 0.29 * 1e8)]:
    terms = (reference, worker.account, script, amount)
    worker.books.execute("INSERT INTO orders (reference, account, script, amount) VALUES (?, ?, ?, ?)", terms)
worker.order("order-3", script, 50_000)
while worker.pay():
    time.sleep(0.1)
assert [state for (state,) in worker.books.execute("SELECT state FROM orders ORDER BY reference")] == ["malformed"] * 3 + ["paid"]
