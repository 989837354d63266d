"""examples/exchange.py takes an undone deposit off its books, and a slow worker's old page does not bring it back."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4] / "examples"))
import exchange

secret, account = exchange.read_key("wallet.key"), sys.argv[1]
slow, quick = (exchange.Exchange(secret, "books.db", account) for _ in range(2))
call, exchange.BATCH = exchange.call, 1


def booked():
    return [credit for (credit,) in quick.books.execute("SELECT credit FROM deposits")]


def overtaken(path):
    page, exchange.call = call(path), call
    quick.credit()
    assert booked()[0] > 0
    quick.credit()
    return page


exchange.call = overtaken
slow.credit()
assert booked() == [0]
assert not call(f"accounts/{account}/deposit-feed?cursor={slow.cursor()}")["items"], "the cursor has gone back"
