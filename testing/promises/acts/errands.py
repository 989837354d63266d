"""Acts in which a user runs the wallet's rarer commands, each on a machine that has nothing but the key."""

import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from embit import bech32

from clients import TOO_LOW_A_FEE
from encoding import Key, unhex
from reader.requests import CANCEL, named_id, request_id
from stage import STRANGER_ADDRESS, Stage, stops_payments, until

from .deposits import give_out, pay

SATS = 60_000


def wallet(stage: Stage, check: str, key: Key, *args: object, **facts: object) -> None:
    """It also records the cancellations that the wallet has signed, since the judge accepts only requests that it knows of."""
    cluster = stage.cluster
    machine = Path(tempfile.mkdtemp(prefix="machine-", dir=cluster.out))
    key.save(machine / "wallet.key")
    servers = ["--node", cluster.followers[0].url, *(["--basalt", f"127.0.0.1:{cluster.basalt.api}"] if args[0] == "reclaim" else [])]
    signed: dict[str, Any] = {}
    with ThreadPoolExecutor(1) as pool:
        command = ["wallet", *args, "--key", machine / "wallet.key", *servers]
        running = pool.submit(cluster.command, check, *command, timeout=120, insists=True, account=key.hex, **facts)
        # A request leaves the outbox once it is saved, which takes seconds.
        while args[0] == "cancel" and not running.done():
            for file in machine.glob("wallet.key.outbox/signed-*"):
                signed |= {each["request"]["signature"]: each["request"] for each in json.loads(file.read_text())["entries"]}
            time.sleep(0.05)
        running.result()
    for body in signed.values():
        if body["action"] == "cancel":
            nonce, reference, account = body.get("nonce"), body.get("reference"), unhex(key.hex)
            id = named_id(account, CANCEL, reference) if nonce is None else request_id(account, nonce, CANCEL, reference)
            terms = {"account": key.hex, "nonce": nonce, "script": None, "amount": 0, "reference": reference}
            cluster.log("signed", id=id.hex(), **terms, signature=body["signature"], forged=False)


def held_up(stage: Stage, key: Key) -> tuple[str, str]:
    """The id and the recipient of a withdrawal that waits at the wallet's node with too low a fee."""
    script = "0014" + stage.rng.randbytes(20).hex()
    request = stage.crowd.sign(key, 0, script=script, amount=SATS, max_fee=TOO_LOW_A_FEE)
    until(30, lambda: stage.cluster.get(stage.cluster.followers[0], "/requests", request.body))
    return request.id, script


def other_machine(stage: Stage) -> None:
    """Other machines resend, reprice and cancel withdrawals, and try to pay under a cancelled reference and under a used one."""
    repricing, cancelling, naming = (stage.unused_guests.pop() for _ in range(3))
    id, script = held_up(stage, repricing)
    stage.cluster.log("wallet", script=script, amount=SATS, account=repricing.hex)
    wallet(stage, "amends_from_elsewhere", repricing, "resend", id, succeeds=True, script=script, paid=[SATS])
    wallet(stage, "amends_from_elsewhere", repricing, "reprice", id, "--max-fee", "9000sat", succeeds=True, script=script, paid=[SATS])
    id, script = held_up(stage, cancelling)
    wallet(stage, "amends_from_elsewhere", cancelling, "cancel", id, "--wait", succeeds=True, script=script, paid=[])

    def withdraw(check: str, reference: str, succeeds: bool) -> None:
        program = stage.rng.randbytes(20)
        script, terms = "0014" + program.hex(), [f"{SATS}sat", bech32.encode("bcrt", 0, program), "--reference", reference, "--wait"]
        if succeeds:
            stage.cluster.log("wallet", script=script, amount=SATS, account=naming.hex)
        wallet(stage, check, naming, "withdraw", *terms, succeeds=succeeds, script=script, paid=[SATS] * succeeds)

    wallet(stage, "cancelled_reference", naming, "cancel", "--reference", "order-1", "--wait", succeeds=True, script=None, paid=[])
    withdraw("cancelled_reference", "order-1", succeeds=False)
    withdraw("used_reference", "order-2", succeeds=True)
    withdraw("used_reference", "order-2", succeeds=False)


def awaited_deposit(stage: Stage) -> None:
    """`wallet deposits --wait` runs while another wallet pays an address that another node gave out."""
    key, shop = stage.unused_guests.pop(), stage.cluster.followers[1]
    offers = until(30, lambda: give_out(stage, shop, [key]))
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(wallet, stage, "wait_sees_the_payment", key, "deposits", "--wait", "--amount", "1000000sat")
        time.sleep(1)
        pay(stage, shop, offers, 10**6)
        stage.mine_until(130, waiting.done)


@stops_payments
def fortnight(stage: Stage) -> None:
    """Two weeks pass on Basalt, so that sets become safe to forget. A user reclaims too early, and again while every device is dead."""
    cluster, small = stage.cluster, stage.crowd.small
    reclaim = ["reclaim", STRANGER_ADDRESS, "--scan", "--fee-rate", 6]
    stage.drain_deposits()
    stage.mine(pause=1)
    wallet(stage, "reclaim", small, *reclaim, without_devices=False)
    cluster.log("leap")
    stage.mine_to(cluster.rpc("getblockcount") + 2020)
    stage.calm("the leap")
    # The devices die before this election can be sealed, and return about two seconds before the next can.
    stage.at(2)
    cluster.fault("kill", cluster.devices)
    time.sleep(4)
    wallet(stage, "reclaim", small, *reclaim, "--through", cluster.rpc("getblockcount"), without_devices=True)
    stage.at(5)
