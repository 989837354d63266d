"""Sends one node after another more forged requests than it can check, so that it answers `busy` to sound ones.

Its arguments are the probe's `NAME=URL`, and it runs until it is killed. It is a process of its own so as not to slow the probe.
"""

import sys
import threading
import time

from coincurve import PrivateKey

from amending import signed
from client import NoAnswer, Refused, Server

CONNECTIONS, BATCH, TURN_S = 200, 128, 4
PAUSE_S = 0.1


def flood(urls, forgeries):
    nodes = [Server(url, url) for url in urls]
    while True:
        turn = int(time.monotonic() / TURN_S)
        node = nodes[turn % len(nodes)]
        while turn == int(time.monotonic() / TURN_S):
            try:
                node.call("/v1/requests/batch", forgeries)
            except (NoAnswer, Refused):
                pass
            time.sleep(PAUSE_S)
        node.connection.close()


def main():
    urls = [each.split("=")[-1] for each in sys.argv[1:]]
    # It is signed for another network, and a wrong signature takes as long to check as a right one.
    forgery = signed(PrivateKey(), bytes(32), 0, b"\0\x14" + bytes(20), 10_000)
    for _ in range(CONNECTIONS):
        threading.Thread(target=flood, args=[urls, [forgery] * BATCH]).start()


if __name__ == "__main__":
    main()
