"""Acts in which a user loses the wallet's files."""

from clients import WalletUser
from encoding import BTC
from stage import until


def restored_wallet(stage):
    """A withdrawal with no reference is interrupted, its account is used again, and a restored wallet runs the command once more."""
    crowd, user = stage.crowd, WalletUser(stage.crowd, 101)
    emptied, busy, payer = (stage.unused_guests.pop() for _ in range(3))

    interrupt(stage, user, emptied, amount=None)
    save(stage, [crowd.sign(payer, 0, to=emptied, amount=BTC // 2)])
    user.run("restored", patience=10)

    interrupt(stage, user, busy, amount=77_000)
    save(stage, [crowd.sign(busy, nonce, to=payer, amount=1000) for nonce in range(1, 1001)])
    user.run("restored", patience=10)


def account(stage, key):
    return stage.ask(f"/accounts/{key.text}")


def interrupt(stage, user, key, amount):
    """Kills the command once it has sent its request, and before that can be saved."""
    user.order(key, amount)
    until(60, lambda: user.run("home", patience=1.5) or account(stage, key)["next_nonce"])


def save(stage, requests):
    """Sends one account's requests until all are saved."""
    key, first = requests[0].key, requests[0].body["nonce"]

    def are_saved():
        state = account(stage, key)
        if rest := requests[max(0, state["next_nonce"] - first) :]:
            stage.cluster.call(stage.cluster.followers[0], "/requests/batch", [each.body for each in rest[:250]], timeout=5)
        return state["saved"]["nonce"] >= first + len(requests)

    stage.cluster.note("resumes", until(60, are_saved), f"{len(requests)} transfers of one account")
