"""Faults in which callers hang up on a node that has not yet read their changes."""

import resource
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from itertools import count, islice
from json import dumps

from calls import Caller
from local import partial
from record import now

NAMES = ["pause_briefly", "fill_connections"]
SPACE = "audit-hangups"
DIALS = f"/v1/spaces/{SPACE}/tuples/Dial"
ABANDONED, LATER = 1, 2
CALLERS, PAUSES, PAUSE_SECONDS = 12, 4, 0.8
# Who hangs up within 0.1 s never meant to wait, and any change can apply for half a second more.
PATIENCE_SECONDS, GRACE_SECONDS = 0.15, 0.55
QUEUE_SECONDS, MOST_WAITS = 3, 15_000


class Faults(partial.Faults):
    def pause_briefly(self) -> None:
        """The later write begins before the node goes on, and may have to wait for it."""
        cluster, ids = self.cluster, count(1)
        with self.judged_dials("pause"), ThreadPoolExecutor(CALLERS) as pool:
            for _ in range(PAUSES):
                victim, *others = self.shuffled()
                callers = {dial: self.connect(victim) for dial in islice(ids, CALLERS)}
                time.sleep(0.5)
                cluster.pause(victim)
                end = now() + PAUSE_SECONDS
                abandon_changes(callers, PATIENCE_SECONDS)
                time.sleep(GRACE_SECONDS)
                awake = cluster.caller(others)
                writes = [pool.submit(overwrite, awake, "pause", dial) for dial in callers]
                time.sleep(max(0, end - now()))
                cluster.resume(victim)
                for write in writes:
                    write.result()

    def fill_connections(self) -> None:
        """Reads that wait for a row use up a node's connections, so new callers queue."""
        victim, *others = self.shuffled()
        free = self.cluster.caller(others)
        with self.judged_dials("queue"), self.crowded(victim) as is_full:
            if is_full:
                callers = {dial: self.connect(victim) for dial in range(1, CALLERS + 1)}
                abandon_changes(callers, QUEUE_SECONDS)
                time.sleep(QUEUE_SECONDS)
                for dial in callers:
                    overwrite(free, "queue", dial)

    @contextmanager
    def crowded(self, slot: str) -> Iterator[bool]:
        """Opens waiting reads until a new connection is not served, and says if it came to that."""
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        with ExitStack() as waits:
            for number in range(1, min(MOST_WAITS, most * 3 // 4)):
                wait = waits.enter_context(closing(self.connect(slot)))
                wait.request("GET", f"{DIALS}?id=0&wait_ms=60000")
                if is_full := number % 100 == 0 and not self.serves_newcomer(slot):
                    break
            yield is_full

    def serves_newcomer(self, slot: str) -> bool:
        caller = self.cluster.caller([slot])
        return bool(caller.send(*caller.servers, "GET", "/health", None, None, 2)[0]["status"])

    def connect(self, slot: str) -> HTTPConnection:
        connection = HTTPConnection(self.cluster.http[slot], timeout=30)
        connection.connect()
        return connection

    @contextmanager
    def judged_dials(self, kind: str) -> Iterator[None]:
        """A new space, which is read when every node has had the time to do its worst."""
        with self.own_space(SPACE, "Dials.java", "&partitions=7"):
            begin = now()
            yield
            self.cluster.await_http()
            time.sleep(QUEUE_SECONDS)
            self.cluster.caller().call(f"{kind}.dials", "GET", DIALS, since=begin)


def abandon_changes(callers: dict[int, HTTPConnection], seconds: float) -> None:
    """Writes with and without a key, and removals."""
    for dial, connection in callers.items():
        if dial % 3:
            headers = {"Idempotency-Key": uuid.uuid4().hex} if dial % 3 == 1 else {}
            body = dumps([{"id": dial, "value": ABANDONED}]).encode()
            connection.request("POST", DIALS, body, headers)
        else:
            connection.request("DELETE", f"{DIALS}?id={dial}")
    time.sleep(seconds)
    for connection in callers.values():
        connection.close()


def overwrite(caller: Caller, kind: str, dial: int) -> None:
    rows = [{"id": dial, "value": LATER}]
    caller.call(f"{kind}.overwrite", "POST", DIALS, rows, timeout=30)
