"""Makes packets between nodes vanish, with no socket closed. It needs root, `unshare`, `ip` and `nft`.

The whole run takes place in a network namespace of its own, so the rules touch nothing else. Each node runs under its own
group id, by which the firewall knows who has dialled a connection.
"""

import os
import shutil
import subprocess
import sys

INSIDE = "LARKSPUR_PROMISES_NAMESPACE"


def enter_namespace():
    """Starts this program again in a new network namespace, if it may make one."""
    if can_cut():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif (
        all(map(shutil.which, ("unshare", "ip", "nft")))
        and subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], capture_output=True).returncode == 0
    ):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, INSIDE: "1"})
    else:
        print("Without root, unshare, ip and nft, the silent cuts will close sockets like any other partition.")


def can_cut():
    return INSIDE in os.environ


def group_of(node):
    return node.p2p if can_cut() else None


def ports(nodes):
    return "{ " + ", ".join(str(node.p2p) for node in nodes) + " }"


def nft(rules):
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


def mark_connections(nodes):
    callers = ", ".join(f"{node.p2p} : {node.p2p}" for node in nodes)
    nft(f"""table ip promises {{
        chain dial {{ type filter hook output priority 0; tcp dport {ports(nodes)} ct state new ct mark set meta skgid map {{ {callers} }}; }}
        chain cut {{ type filter hook input priority 0; }}
    }}""")


def cut(side, others):
    """Drops every packet between the two sides. An empty side mends the cut."""
    rules = "flush chain ip promises cut\n"
    for callers, called in [(side, others), (others, side)] if side else []:
        rules += f"add rule ip promises cut meta l4proto tcp ct mark {ports(callers)} ct original proto-dst {ports(called)} drop\n"
    nft(rules)
