"""HTTP calls as a careful client makes them: retried at other servers, and all recorded."""

import heapq
import http.client
import json
import os
import random
import ssl
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from record import now

GIVE_UP_SECONDS = 240
# An Idempotency-Key is promised for ten minutes, so no repeat begins after that.
KEY_SECONDS = 595


class KeyExpired(Exception):
    pass


class Caller:
    def __init__(self, servers, recorder):
        self.servers = servers
        self.recorder = recorder
        self.threads = threading.local()
        self.failed_at = dict.fromkeys(servers, 0)
        self.repeats = []
        self.lock = threading.Lock()
        self.headers = {}
        if folder := os.environ.get("BLACKBOARD_CREDENTIALS"):
            self.tls = ssl.create_default_context(cafile=Path(folder, "ca.pem"))
            self.headers["Authorization"] = "Bearer " + Path(folder, "token").read_text().strip()

    def call(self, op, method, path, sent=None, key=None, answers=(200,), timeout=None, **notes):
        """Tries until the status is one of the answers, and returns the event."""
        begin, tries = now(), []
        # Hanging up early leaves a first attempt racing with its own retry.
        if key and random.random() < 0.1:
            timeouts = [random.uniform(0.0005, 0.01)]
        else:
            timeouts = [timeout or random.choice([1, 2, 3])]
        last_try = notes.pop("last_try", float("inf"))
        while True:
            if now() > last_try:
                raise KeyExpired()
            server = self.pick(tries[-1]["server"] if tries else None)
            patience = timeouts.pop() if timeouts else timeout or random.choice([2, 3, 10])
            tried, got = self.send(server, method, path, sent, key, patience)
            tries.append(tried)
            if tried["status"] in answers or now() - begin > GIVE_UP_SECONDS:
                break
            time.sleep(min(0.02 * len(tries), 0.3))
        event = self.note(op, path, sent, got, tries, answers, key=key, **notes)
        if event["status"] not in answers:
            raise TimeoutError(f"{method} {path} got no answer in {GIVE_UP_SECONDS} s: {got}")
        return event

    def keyed(self, op, method, path, sent=None, **notes):
        """A call under a fresh Idempotency-Key. Some are sent again later, though they worked."""
        event = self.call(op, method, path, sent, key=uuid.uuid4().hex, **notes)
        if random.random() < 0.1:
            delay = random.choice([0, 3, KEY_SECONDS]) * random.random()
            with self.lock:
                repeat = event["begin"] + delay, event["key"], event["begin"], method, path, sent
                heapq.heappush(self.repeats, repeat)
        return event

    def repeat_one(self, due_by):
        with self.lock:
            if not self.repeats or self.repeats[0][0] > due_by:
                return False
            _, key, first, method, path, sent = heapq.heappop(self.repeats)
        with suppress(KeyExpired):
            self.call("repeat", method, path, sent, key=key, last_try=first + KEY_SECONDS)
        return True

    def once(self, op, method, path, sent=None, server=None, answers=(200,), timeout=1, **notes):
        """One attempt, whatever comes of it."""
        tried, got = self.send(server or self.pick(None), method, path, sent, None, timeout)
        return self.note(op, path, sent, got, [tried], answers, **notes)

    def note(self, op, path, sent, got, tries, answers, **notes):
        times = {"begin": tries[0]["begin"], "end": tries[-1]["end"]}
        reply = {"status": tries[-1]["status"], "got": got, "answers": answers, "tries": tries}
        sent = sent.hex() if isinstance(sent, bytes) else sent
        return self.recorder.add(op, path=path, sent=sent, **times, **reply, **notes)

    def pick(self, last):
        others = [server for server in self.servers if server != last] or self.servers
        return random.choice([s for s in others if now() - self.failed_at[s] > 2] or others)

    def send(self, server, method, path, sent, key, timeout):
        """The status is None if no reply came, and 0 if the request was never sent."""
        body = sent if sent is None or isinstance(sent, str | bytes) else json.dumps(sent)
        body = body.encode() if isinstance(body, str) else body
        headers = self.headers | ({"Idempotency-Key": key} if key else {})
        connection = self.connection(server)
        begin, status, got = now(), 0, None
        try:
            if connection.sock is None:
                connection.connect()
            status = None
            connection.sock.settimeout(timeout)
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            got = reply.read().decode()
            status = reply.status
            got = json.loads(got)
        except (OSError, http.client.HTTPException, ValueError):
            connection.close()
        tried = {"server": server, "begin": begin, "end": now(), "status": status}
        if status and status != 200:
            tried["error"] = got
        if status in (0, 503) or status is None and timeout >= 1:
            self.failed_at[server] = now()
        return tried, got

    def connection(self, server):
        mine = vars(self.threads)
        if server not in mine:
            url = urlsplit(server)
            if url.scheme == "https":
                mine[server] = http.client.HTTPSConnection(url.netloc, timeout=2, context=self.tls)
            else:
                mine[server] = http.client.HTTPConnection(url.netloc, timeout=2)
        return mine[server]


def local_part(url):
    parts = urlsplit(url)
    return f"{parts.path}?{parts.query}"
