"""Runs a command in a network namespace that has no way out but Unix sockets, and lists where it tries to send packets.

    unshare --map-root-user --net python3 confine.py FOLDER COMMAND...

Each socket in FOLDER is named for a port of the loopback address, which leads to it. Every address is routed to the
loopback interface, so an attempt to reach any other is seen there, and goes no further.
"""

import asyncio
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path

EVERY_PROTOCOL, TCP, UDP, SYN, ACK = 3, 6, 17, 0x02, 0x10


def print_destination(capture: socket.socket) -> None:
    packet = capture.recv(100)
    if packet[0] >> 4 == 4:
        protocol, host, body = packet[9], socket.inet_ntop(socket.AF_INET, packet[16:20]), packet[(packet[0] & 15) * 4 :]
    else:
        protocol, host, body = packet[6], socket.inet_ntop(socket.AF_INET6, packet[24:40]), packet[40:]
    if protocol == UDP or (protocol == TCP and body[13] & (SYN | ACK) == SYN):
        print(f"{host}:{int.from_bytes(body[2:4])}", flush=True)


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while data := await reader.read(65536):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()


async def lead_out(path: Path, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    outer_reader, outer_writer = await asyncio.open_unix_connection(path)
    await asyncio.gather(copy(reader, outer_writer), copy(outer_reader, writer), return_exceptions=True)


async def main(folder: Path, command: list[str]) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "route", "add", "local", "0.0.0.0/0", "dev", "lo"], check=True)
    if Path("/proc/net/if_inet6").exists():
        subprocess.run(["ip", "-6", "route", "add", "local", "::/0", "dev", "lo"], check=True)
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
    asyncio.get_running_loop().add_reader(capture, print_destination, capture)
    for path in folder.iterdir():
        await asyncio.start_server(partial(lead_out, path), "127.0.0.1", int(path.name))
    return await (await asyncio.create_subprocess_exec(*command)).wait()


if __name__ == "__main__":
    sys.exit(asyncio.run(main(Path(sys.argv[1]), sys.argv[2:])))
