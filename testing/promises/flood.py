"""A stranger who floods nodes until its input is closed: `flood.py API_PORT:PEER_PORT…`.

It is a process of its own, so as not to slow the clients. It never completes a handshake, so it sends no gossip.
"""

import json
import random
import resource
import socket
import sys
import threading
import time

from encoding import Key

HELD_SOCKETS = 800
NOISE = b"\x13/multistream/1.0.0\n\x07/noise\n"
# Protobuf tags and lengths, from which it makes payloads whose nested lengths disagree.
PROTOBUF_BYTES = bytes([0, 1, 2, 3, 0x08, 0x0A, 0x12, 0x1A, 0x22, 0x7F, 0xFF])


def post(path, body):
    return (
        f"POST /v1{path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )


def forged_batch():
    key = Key("stranger")
    action = {"withdraw": {"script": "0014" + "22" * 20, "amount": 10_000, "max_fee": 10_000}}
    request = {"account": key.text, "nonce": 0, "action": action, "signature": key.sign(bytes(32)).hex()}
    return post("/requests/batch", json.dumps([request] * 500).encode())


def bad_handshake():
    """The first message of Noise, whose payload is not encrypted."""
    message = random.randbytes(32) + bytes(random.choices(PROTOBUF_BYTES, k=random.randint(2, 6)))
    return NOISE + len(message).to_bytes(2, "big") + message


def pester(port, make_message, pause):
    """Sends message after message, reads nothing, and holds the connections open."""
    held = []
    while True:
        time.sleep(pause)
        try:
            held.append(socket.create_connection(("127.0.0.1", port), timeout=1, source_address=(f"127.{random.randint(1, 250)}.0.1", 0)))
            held[-1].sendall(make_message())
        except OSError:
            pass
        if len(held) > HELD_SOCKETS:
            held.pop(0).close()


def main():
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    batch, unfinished = forged_batch(), post("/requests/batch", b" " * 1_100_000)[:-1]
    for target in sys.argv[1:]:
        api, peers = map(int, target.split(":"))
        for attack in [
            (api, lambda: batch, 0.1),
            (api, lambda: unfinished, 0.03),
            (api, lambda: b"GET /v1/sta", 0.01),
            (peers, bad_handshake, 0.005),
            (peers, lambda: NOISE + b"\xff\xff" + bytes(65_000), 0.01),
        ]:
            threading.Thread(target=pester, args=attack, daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    main()
