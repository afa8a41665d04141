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
from graph import as_csv
from loads.roads import list_changes, load_graph
from record import now

# With few connections, one slow reply would hold back the lookups that are due after it.
LOOKERS, LOOKUPS_AN_UPDATE, PIPELINED = 24, 1.25, 100
IN_TIME_SECONDS, CATCH_UP_SECONDS = 1, 3
MOST_ROWS, MOST_LOOKUPS, MOST_HUB_EDGES = 3_000_000, 1_000_000, 200_000
LONE_UPDATES = 20
REPLY = b"HTTP/1.1 "


class Rush:
    def __init__(self, options, recorder):
        self.options, self.recorder = options, recorder
        self.caller = BriefCaller(options.rush, recorder)
        self.sent = Counter()
        self.changed = []

    def prepare(self):
        rate, folder = self.options.rate, self.options.record / "rush"
        edges = self.options.rush_edges
        size = "--edges", edges, "--hub-edges", min(edges // 5, MOST_HUB_EDGES)
        size += "--updates", min(edges, MOST_ROWS), "--lookups", min(edges, MOST_LOOKUPS)
        load_graph(self.options, self.caller, "audit-rush", folder, size)
        self.feeds = Feeds(folder, rate)
        self.recorder.add("rush.plan", rate=rate, lookups=rate * LOOKUPS_AN_UPDATE)

    def steps(self):
        feeds = [(n, Pace(rate)) for n, rate in enumerate(self.feeds.rates) if self.feeds.feeds[n]]
        return [(partial(self.traffic, *feed), 0) for feed in feeds] + [(self.follow, 0.3)]

    def traffic(self, feed, pace):
        number = self.sent[feed]
        self.sent[feed] += 1
        rows = self.feeds.rows(feed, number)
        body, notes = as_csv(rows), {"feed": feed, "number": number, "count": len(rows)}
        notes["due"], notes["overslept"] = pace.wait(len(rows))
        self.caller.keyed("rush.traffic", "POST", "/v1/traffic", body, **notes)
        self.changed = rows

    def follow(self):
        """Asks across an edge that has just changed, where a late answer differs most."""
        for tail, head, _ in self.changed[-1:]:
            path = f"/v1/route?from={tail}&to={head}&path=true"
            self.caller.call("rush.route", "GET", path, ask=question(path))

    def finish(self):
        self.follow()
        list_changes(self.caller, "rush")
        for _ in range(LONE_UPDATES):
            self.update_alone(*random.choice(random.choice([f for f in self.feeds.feeds if f])))

    def update_alone(self, tail, head, _):
        """Counts the tasks of an update that has a run to itself."""
        nodes = Caller(self.options.http, self.recorder)

        def fired():
            self.caller.call("rush.wait", "GET", f"/v1/route?from={tail}&to={head}")
            stats = nodes.call("stats", "GET", "/v1/spaces/audit-rush/stats")["got"]
            return {rule["name"]: rule["fired"] for rule in stats["rules"]}

        before, row = fired(), as_csv([(tail, head, random.randrange(10**6))])
        self.caller.call("rush.write", "POST", "/v1/traffic", row)
        self.recorder.add("rush.alone", before=before, after=fired())


class Lookups:
    """The rush's lookups have a process of their own, since one Python thread runs at a time."""

    def __init__(self, options, recorder):
        self.options, self.recorder = options, recorder
        self.caller = Caller(options.rush, recorder)

    def prepare(self):
        headers = {"Host": "localhost"} | self.caller.headers
        headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.ending = f" HTTP/1.1\r\n{headers}\r\n"

    def steps(self):
        """The file is there only now."""
        file = self.options.record / "rush" / "lookups.txt"
        self.paths = file.read_text().split()
        file.unlink()
        servers = self.options.rush * (LOOKERS // len(self.options.rush))
        rate = self.options.rate * LOOKUPS_AN_UPDATE / len(servers)
        return [(partial(self.look, server, Pace(rate)), 0) for server in servers]

    def look(self, server, pace):
        """Records the statuses of the lookups that are due in one second, and one answer whole."""
        begin, statuses, sample, in_time, overslept = now(), Counter(), None, 0, 0
        count, due = min(PIPELINED, 1 + self.options.rate // 200), None
        while due is None or int(pace.due) == int(due):
            due, late = pace.wait(count)
            first, asked = random.randrange(len(self.paths) - count), now()
            paths = self.paths[first : first + count]
            replies = self.pipeline(server, paths)
            codes = [reply[:3].decode() for reply in replies] + ["none"] * (count - len(replies))
            statuses.update(codes)
            in_time += codes.count("200") * (now() - due <= IN_TIME_SECONDS)
            overslept = max(overslept, late)
            if codes[0] == "200":
                sample = paths[0], replies[0], {"begin": asked, "end": now()}
        times = {"due": due, "overslept": overslept, "begin": begin, "end": now()}
        self.recorder.add(
            "rush.lookups", server=server, **times, statuses=statuses, in_time=in_time
        )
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
            missing = len(paths)
            while missing > 0:
                if not (more := connection.sock.recv(1 << 18)):
                    raise ConnectionError()
                data += more
                missing -= more.count(b"}")
        except (OSError, http.client.HTTPException):
            connection.close()
            return []
        return data.split(REPLY)[1:]

    def finish(self):
        pass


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
    """Keeps a rate, and after a delay makes up for its last few seconds."""

    def __init__(self, rate):
        self.rate, self.due = rate, None

    def wait(self, count):
        """Gives the time that was due, and how long after it this thread got a processor."""
        if self.due is None:
            self.due = now() + random.random() * count / self.rate
        due, wake = self.due, max(self.due, now())
        time.sleep(max(0, due - now()))
        self.due = max(due, now() - CATCH_UP_SECONDS) + count / self.rate
        return due, now() - wake


def question(path):
    ask = dict(parse_qsl(urlsplit(path).query))
    return ask | {end: int(ask[end]) for end in ("from", "to") if end in ask}
