"""Two workers of examples/exchange.py pay the same amount to the same recipient, through a proxy that is having a bad day."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.error import HTTPError

sys.path.insert(0, str(Path(__file__).parents[4] / "examples"))
import exchange

NODE = exchange.NODE
# The node takes each of the first submissions, but the worker gets one of these in place of its answer.
mangled = [(502, b"<h1>Bad Gateway</h1>"), (200, b"<h1>Please log in</h1>"), (503, b'{"message": "no upstream"}')]


class Proxy(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        try:
            answer = exchange.urlopen(exchange.Request(NODE + self.path, body, dict(self.headers)))
        except HTTPError as refusal:
            answer = refusal
        is_mangled = self.path == "/v1/requests/batch" and mangled
        status, text = mangled.pop() if is_mangled else (answer.status, answer.read())
        self.send_response(status)
        if not is_mangled:
            self.send_header("Larkspur-Seen", answer.headers["Larkspur-Seen"])
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_GET

    def log_message(self, *_):
        pass


proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
exchange.NODE = f"http://127.0.0.1:{proxy.server_port}"

secret = exchange.read_key("wallet.key")


def pay(books):
    worker = exchange.Exchange(secret, books)
    for reference in ["order-1", "order-2"]:
        worker.order(reference, exchange.RECIPIENT, 50_000)
    while worker.pay():
        time.sleep(0.1)
    return {output for (output,) in worker.books.execute("SELECT output FROM orders WHERE state = 'paid'")}


with ThreadPoolExecutor() as workers:
    first, second = workers.map(pay, ["first.db", "second.db"])
assert not mangled
assert len(first) == 2 and first == second == pay("third.db"), "a retry made another payment"
