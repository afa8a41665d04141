"""What the workloads on a space share: deploying, writing, scanning, awaiting and watching."""

import itertools
import time
from collections.abc import Callable

from calls import GIVE_UP_SECONDS, Caller, local_part
from commands import HOME
from record import now

PARTITIONS = 7
Steps = list[tuple[Callable[[], object], float]]


class SpaceLoad:
    """A workload has prepare(), steps() as (function, mean pause in seconds), and finish()."""

    name = None
    program = None
    partitions = PARTITIONS

    def __init__(self, options, recorder):
        self.options = options
        self.recorder = recorder
        self.caller = Caller(options.http, recorder)
        self.space = f"/v1/spaces/audit-{self.name}"
        self.ids = itertools.count(1)

    def prepare(self):
        self.drop(self.space)
        path = f"{self.space}?partitions={self.partitions}&source={(HOME / self.program).name}"
        self.caller.call("deploy", "PUT", path, self.source(), timeout=120)

    def source(self):
        return (HOME / self.program).read_text()

    def drop(self, space):
        self.caller.call("drop", "DELETE", space, answers=(200, 404), timeout=60)

    def write(self, op, kind, tuples):
        return self.caller.keyed(op, "POST", f"{self.space}/tuples/{kind}", tuples)

    def get(self, op, query, **notes):
        return self.caller.call(op, "GET", f"{self.space}/tuples/{query}", **notes)

    def scan(
        self, op: str, kind: str, page_size: int = 10_000, space: str | None = None, match: str = ""
    ) -> dict:
        """Records the pages, which come from any servers, as one event."""
        path = f"{space or self.space}/tuples/{kind}?page_size={page_size}{match}"
        first = page = self.caller.call("page", "GET", path)
        tuples = list(page["got"]["tuples"])
        while page["got"].get("next"):
            path = local_part(page["got"]["next"])
            page = self.caller.call("page", "GET", path, answers=(200, 404))
            if page["status"] == 404:
                return self.scan(op, kind, page_size, space, match)
            tuples += page["got"]["tuples"]
        return self.recorder.add(op, begin=first["begin"], end=page["end"], tuples=tuples)

    def settle(self, op, space=None, wait_ms=500):
        def finished():
            path = f"{space or self.space}/await?wait_ms={wait_ms}"
            got = self.caller.call(op, "POST", path)["got"]
            return got["finished"] and got

        return until(finished, "the end of the space's tasks")

    def watch(self, op, kind):
        return Watcher(self, op, kind)


class Watcher:
    def __init__(self, load, op, kind):
        self.load, self.op = load, op
        started = load.caller.call("watch", "POST", f"{load.space}/tuples/{kind}/watch")
        self.cursor = started["got"]["cursor"]
        self.seen = 0

    def poll(self):
        path = f"{self.load.space}/watches/{self.cursor}?wait_ms=300"
        got = self.load.caller.call(self.op, "GET", path)["got"]
        self.cursor = got["cursor"]
        self.seen += len(got.get("tuples", []))

    def drain(self, expected):
        end = now() + 30
        while self.seen < expected and now() < end:
            self.poll()
        self.poll()


def until(condition, what):
    end = now() + GIVE_UP_SECONDS
    while not (result := condition()):
        if now() > end:
            raise TimeoutError(f"{what} did not come in {GIVE_UP_SECONDS} s")
        time.sleep(0.01)
    return result
