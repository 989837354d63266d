"""Acts in which a user loses the wallet's files."""

import json

from clients import WalletUser
from encoding import BTC
from stage import until


def restored_wallet(stage):
    """A new withdrawal is interrupted, and its account is used again. A restored wallet runs the command without a reference and with its own."""
    crowd, user = stage.crowd, WalletUser(stage.crowd, 101)
    emptied, busy, payer = (stage.unused_guests.pop() for _ in range(3))

    reference = interrupt(stage, user, emptied, amount=None)
    save(stage, [crowd.sign(payer, 0, to=emptied, amount=BTC // 2)])
    rerun(user, reference)

    reference = interrupt(stage, user, busy, amount=77_000)
    save(stage, [crowd.sign(busy, nonce, to=payer, amount=1000) for nonce in range(1000)])
    rerun(user, reference)


def account(stage, key):
    return stage.ask(f"/accounts/{key.text}")


def interrupt(stage, user, key, amount):
    """Kills the command once it has sent its request, and before that can be saved. Returns the reference that the wallet made up."""
    user.order(key, amount)
    path, references = f"/accounts/{key.text}/request?reference=", set()

    def has_sent():
        has_succeeded = user.run("home", patience=1.5)
        stored = (stage.cluster.out / "wallets" / f"{key.hex[:16]}-home").glob("wallet.key.outbox/signed-*")
        # A run that succeeds takes its request out of the outbox, and one more run would be a second payment.
        references.update(entry["request"]["reference"] for file in stored for entry in json.loads(file.read_text())["entries"])
        return next((each for each in references if has_succeeded or stage.cluster.get(stage.cluster.followers[0], path + each)), None)

    return until(60, has_sent)


def rerun(user, reference):
    user.run("restored", patience=10)
    user.run("restored", "--reference", reference, patience=10)


def save(stage, requests):
    """Sends one account's requests until all are saved."""
    key, first = requests[0].key, requests[0].body["nonce"]

    def are_saved():
        state = account(stage, key)
        if rest := requests[max(0, state["next_nonce"] - first) :]:
            stage.cluster.call(stage.cluster.followers[0], "/requests/batch", [each.body for each in rest[:250]], timeout=5)
        return state["saved"]["nonce"] >= first + len(requests)

    stage.cluster.note("resumes", until(60, are_saved), f"{len(requests)} transfers of one account")
