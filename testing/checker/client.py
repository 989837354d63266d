"""The public API of one node, as the probe uses it."""

import json
import time
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

TIMEOUT_S = 3


def now_ms():
    return time.time_ns() // 1_000_000


def pair(text):
    return text and [int(each) for each in text.split("-")[:2]]


def summary(answer):
    """What the checker needs of an answer about one request."""
    about = {"id": answer["id"], "state": answer["state"], "height": answer.get("height")}
    if answer.get("provisional"):
        about["provisional"] = True
    if withdrawal := answer.get("withdrawal"):
        about.update(seq=withdrawal["seq"], fee=withdrawal["fee"], reference=withdrawal.get("reference"))
        if payment := withdrawal["payment"]:
            about.update(output="{txid}:{vout}".format(**payment), basalt_height=payment["basalt_height"])
    return about


class NoAnswer(Exception):
    """The node is unreachable, or says to try again. Either is allowed at any time."""


class Refused(Exception):
    """The node says that repeating the call is no use. Only `final` says that a request's nonce is gone."""

    def __init__(self, error):
        super().__init__(error.get("code"))
        self.final = error.get("final")


class Server:
    def __init__(self, name, url):
        self.name, self.url = name, url
        self.connection = HTTPConnection(urlsplit(url).netloc, timeout=TIMEOUT_S)
        # The `Larkspur-Seen` to send with each call, and the one of the last answer, as `[sealed, Basalt]`.
        self.demand, self.seen = None, None

    def call(self, path, body=None):
        headers = {"Content-Type": "application/json"}
        if self.demand:
            headers["Larkspur-Seen"] = "{}-{}".format(*self.demand)
        try:
            data = None if body is None else json.dumps(body)
            self.connection.request("GET" if body is None else "POST", path, data, headers)
            response = self.connection.getresponse()
            answer = json.load(response)
        except (OSError, HTTPException, ValueError) as error:
            self.connection.close()
            raise NoAnswer(type(error).__name__) from error
        if response.status == 200:
            self.seen = pair(response.getheader("Larkspur-Seen"))
            return answer
        raise NoAnswer(answer.get("code")) if answer.get("retryable") else Refused(answer)

    def events(self, cursor):
        """Each event from `cursor` on, with the cursor after it, until the connection fails or falls silent."""
        connection = HTTPConnection(urlsplit(self.url).netloc, timeout=TIMEOUT_S)
        try:
            connection.request("GET", "/v1/events", headers={"Last-Event-ID": "{}-{}".format(*cursor)})
            response, fields = connection.getresponse(), {}
            while response.status == 200 and (line := response.readline().decode()).endswith("\n"):
                name, _, value = line.partition(":")
                fields[name] = value.strip()
                if line == "\n" and "data" in fields:
                    yield json.loads(fields.pop("data")), pair(fields.pop("id"))
        except (OSError, HTTPException):
            pass
        finally:
            connection.close()

    def pages(self, path, start):
        items = []
        while start is not None:
            try:
                page = self.call(f"{path}?from={start}&limit=1000")
            except NoAnswer as error:
                if str(error) != "rate_limited":
                    raise
                time.sleep(1)
                continue
            items, start = items + page["items"], page["next"]
        return items

    def committees(self):
        return [
            {**each, "members": [[member["key"], member["weight"]] for member in each["members"]]}
            for each in self.pages("/v1/committees", 0)
        ]
