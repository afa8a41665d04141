"""`meridian traffic --kafka` on a ring road, whose weights may only rise."""

import json
import signal
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from rig import Process, Rig, free_ports, require, run, say, until

# These edges get new weights in turn. Each of the others gets one, so a skipped record shows.
BUSY_EDGES = 5000
EDGES = 60_000
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Relay(ThreadingHTTPServer):
    """Stands before the service, so that a reader can be stopped while its request is open."""

    def __init__(self, service: str) -> None:
        super().__init__(("127.0.0.1", 0), Forwarding)
        self.service = service
        self.before_next: list[Callable[[], None]] = []
        self.seconds_per_byte = 0.0
        self.has_old_rules = False
        self.hides_place = False
        self.posted: set[str] = set()
        self.last_target = ""
        self.after_next: list[Callable[[], None]] = []
        self.after_each: Callable[[], None] = lambda: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: Any) -> None:
        """The reader meets a closed connection, as it would without the relay."""


class Forwarding(BaseHTTPRequestHandler):
    server: Relay

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        require(len(body) == int(self.headers["Content-Length"]), "the reader was killed")
        time.sleep(len(body) * self.server.seconds_per_byte)
        while body and self.server.before_next:
            self.server.before_next.pop()()
        self.server.last_target = self.path
        if body and self.server.hides_place:
            self.path = self.path.partition("&feed=")[0]
        self.forward(body, {"Idempotency-Key": self.headers["Idempotency-Key"]})
        self.server.posted.add(self.path.partition("?")[0])

    def do_GET(self) -> None:
        self.forward(None, {})

    def forward(self, body: bytes | None, key: dict[str, str]) -> None:
        try:
            reply = HTTP.open(urllib.request.Request(self.server.service + self.path, body, key))
        except urllib.error.HTTPError as error:
            reply = error
        text = reply.read()
        if self.server.has_old_rules:
            text = text.replace(b'"takes_feed":true', b'"takes_feed":false')
        while body and self.server.after_next:
            self.server.after_next.pop()()
        if body:
            self.server.after_each()
        self.send_response_only(reply.status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)


class Traffic:
    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.wanted: dict[int, int] = {}
        self.seen: dict[int, int] = {}
        self.seen_run = 0
        self.bad: dict[str, str] = {}
        self.count = 0
        self.meridian = rig.home / "meridian"
        run(self.meridian, "load", "--cluster", rig.cluster, self.write_map(), "--partitions", 4)
        (port,) = free_ports(1)
        self.url = f"http://127.0.0.1:{port}"
        serve = ["serve", "--cluster", rig.cluster, "--port", port, "--warm-up", 0]
        self.service = rig.spawn("service", self.meridian, *serve)

    def write_map(self) -> Path:
        graph = self.rig.folder / "ring.gr"
        graph.write_text("".join(f"a {v} {v % EDGES + 1} 1\n" for v in range(1, EDGES + 1)))
        return graph

    def connect(self, copies: int) -> None:
        self.rig.admin("create", "traffic", 4)
        self.producer = self.rig.producer("traffic")
        self.relays = [Relay(self.url) for _ in range(copies)]
        self.connectors = [self.reader(relay) for relay in self.relays]

    def reader(self, relay: Relay) -> Process:
        url = f"http://127.0.0.1:{relay.server_port}"
        command = [self.meridian, "traffic", "--url", url, *self.rig.kafka, "--topic", "traffic"]
        return self.rig.spawn(f"traffic-{self.relays.index(relay)}", *command)

    def faults(self) -> dict[str, Callable[[], None]]:
        return {"kill-service": lambda: self.service.restart(2), "late-rows": self.send_late}

    def send_late(self) -> None:
        """The request arrives once the other reader has sent newer rows for its edges."""
        woken = threading.Event()
        self.relays[0].before_next.append(lambda: self.connectors[0].pause(40) or woken.set())
        until("a paused reader wakes", woken.is_set)

    def feed(self, count: int) -> None:
        self.producer.write([self.record() for _ in range(count // 20)])

    def record(self) -> str:
        self.count += 1
        edge = self.count % BUSY_EDGES + 1
        if self.count % 400 == 0:
            text, cause = [
                (f"{edge},{edge + 1},-{self.count}", "weight"),
                (f"{edge},{EDGES + self.count},5", "unknown vertex"),
                (f"{edge},{edge + 1},2\\nnot row {self.count}", "line 2"),
            ][self.count // 400 % 3]
            self.bad[text] = cause
            return f"{edge}\t{text}"
        edges = [edge]
        if self.count % 10 == 1 and BUSY_EDGES + self.count // 10 + 1 < EDGES:
            edges.append(BUSY_EDGES + self.count // 10 + 1)
        self.wanted.update({it: 10 + self.count for it in edges})
        return f"{edge}\t" + "\\n".join(f"{it},{it + 1},{10 + self.count}" for it in edges)

    def pages(self) -> Iterator[dict[str, Any]]:
        """A slow service ends a page early, however few rows it has."""
        target = "/v1/traffic?stale=ok"
        while target:
            with HTTP.open(self.url + target, timeout=5) as reply:
                page = json.load(reply)
            yield page
            target = page.get("next")

    def observe(self) -> None:
        try:
            pages = list(self.pages())
        except (OSError, HTTPException):
            return
        if pages[0]["run"] < self.seen_run:
            return
        now = {row[0]: row[2] for page in pages for row in page["rows"]}
        for edge, before in self.seen.items():
            if now.get(edge, 0) < before:
                require(False, f"edge {edge} went back from {before} to {now.get(edge)}")
        self.seen, self.seen_run = now, pages[-1]["run"]

    def check(self) -> None:
        self.producer.finish()
        until("every edge has its last weight", lambda: self.observe() or self.seen == self.wanted)
        self.rig.require_set_aside("traffic", self.bad)
        for connector in self.connectors:
            connector.stop(signal.SIGTERM)
        self.observe()
        say(f"traffic: {self.count:,} records held, of which {len(self.bad)} were set aside")
