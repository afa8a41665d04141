"""Meridian at a high rate, with a storm at the hub. Every update and some answers are recorded."""

import http.client
import json
import random
import time
from collections import Counter, defaultdict
from functools import partial
from urllib.parse import parse_qsl, urlsplit

from calls import Caller
from feeds import Feeds
from graph import Graph
from loads.roads import list_changes, load_graph
from record import now

LOOKERS, LOOKUPS_AN_UPDATE, PIPELINED = 12, 1.25, 100
REPLY = b"HTTP/1.1 "


class Rush:
    def __init__(self, options, recorder):
        self.options, self.recorder = options, recorder
        self.caller = BriefCaller(options.rush, recorder)
        self.sent = Counter()
        self.changed = []

    def prepare(self):
        rate, folder = self.options.rate, self.options.record / "rush"
        edges = max(3000, 25 * rate)
        size = "--edges", edges, "--hub-edges", edges // 5, "--updates", edges, "--lookups", edges
        load_graph(self.options, self.caller, "audit-rush", folder, size)
        self.feeds = Feeds(folder, Graph(folder), rate)
        self.paths = (folder / "lookups.txt").read_text().split()
        (folder / "lookups.txt").unlink()
        headers = {"Host": "localhost"} | self.caller.headers
        headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.ending = f" HTTP/1.1\r\n{headers}\r\n"
        self.recorder.add("rush.plan", rate=rate, lookups=rate * LOOKUPS_AN_UPDATE)

    def steps(self):
        feeds = [(n, Pace(rate)) for n, rate in enumerate(self.feeds.rates) if self.feeds.feeds[n]]
        steps = [(partial(self.traffic, *feed), 0) for feed in feeds]
        for server in self.options.rush * (LOOKERS // len(self.options.rush)):
            pace = Pace(self.options.rate * LOOKUPS_AN_UPDATE / LOOKERS)
            steps.append((partial(self.look, server, pace), 0))
        return steps + [(self.follow, 0.3)]

    def traffic(self, feed, pace):
        number = self.sent[feed]
        self.sent[feed] += 1
        rows = self.feeds.rows(feed, number)
        pace.wait(len(rows))
        body = "".join([f"{tail},{head},{weight}\n" for tail, head, weight in rows])
        notes = {"feed": feed, "number": number, "count": len(rows)}
        self.caller.keyed("rush.traffic", "POST", "/v1/traffic", body, **notes)
        self.changed = rows

    def follow(self):
        """Asks across an edge that has just changed, where a late answer differs most."""
        for tail, head, _ in self.changed[-1:]:
            path = f"/v1/route?from={tail}&to={head}&path=true"
            self.caller.call("rush.route", "GET", path, ask=question(path))

    def look(self, server, pace):
        """Records the statuses of a few seconds' lookups, and one of their answers whole."""
        begin, statuses, sample = now(), Counter(), None
        count = min(PIPELINED, self.feeds.size)
        while now() < begin + 4:
            pace.wait(count)
            first, asked = random.randrange(len(self.paths) - count), now()
            paths = self.paths[first : first + count]
            replies = self.pipeline(server, paths)
            statuses.update([reply[:3].decode() for reply in replies])
            statuses["none"] += count - len(replies)
            if replies and replies[0].startswith(b"200"):
                sample = paths[0], replies[0], {"begin": asked, "end": now()}
        self.recorder.add("rush.lookups", server=server, begin=begin, end=now(), statuses=statuses)
        if sample:
            path, reply, times = sample
            got = json.loads(reply.partition(b"\r\n\r\n")[2])
            notes = {"path": path, "ask": question(path), "got": got, "status": 200}
            self.recorder.add("rush.route", **times, **notes)

    def pipeline(self, server, paths):
        connection, data = self.caller.connection(server), b""
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(20)
            connection.sock.sendall("".join([f"GET {p}{self.ending}" for p in paths]).encode())
            # Each reply is one flat JSON object.
            while data.count(b"}") < len(paths):
                if not (more := connection.sock.recv(1 << 20)):
                    raise ConnectionError()
                data += more
        except (OSError, http.client.HTTPException):
            connection.close()
            return []
        return data.split(REPLY)[1:]

    def finish(self):
        self.follow()
        list_changes(self.caller, "rush")


class BriefCaller(Caller):
    """Leaves out the rows, and keeps for each run a mask of the rows that it includes."""

    def note(self, op, path, sent, got, tries, answers, **notes):
        if sent and tries[-1]["status"] == 200:
            masks = defaultdict(int)
            for row, run in enumerate(got["runs"]):
                masks[run] |= 1 << row
            got = got | {"runs": list(masks.items())}
        return super().note(op, path, None, got, tries, answers, **notes)


class Pace:
    """Keeps a rate, and after a delay makes up for its last three seconds."""

    def __init__(self, rate):
        self.rate, self.due = rate, None

    def wait(self, count):
        if self.due is None:
            self.due = now() + random.random() * count / self.rate
        time.sleep(max(0, self.due - now()))
        self.due = max(self.due, now() - 3) + count / self.rate


def question(path):
    ask = dict(parse_qsl(urlsplit(path).query))
    return ask | {end: int(ask[end]) for end in ("from", "to") if end in ask}
