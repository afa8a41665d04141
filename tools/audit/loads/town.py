"""Meridian on an OpenStreetMap map: speeds that expire, incidents, and trips between positions."""

import random
from argparse import Namespace

import commands
import streets
from calls import Caller
from graph import as_csv
from loads.releases import replace_map
from loads.roads import await_caches, drop_space
from loads.space import Steps, until
from record import Recorder, now

# Incidents and closures all fall on these edges, so that they overlap.
CLOSABLE = [edge for edge in streets.EDGES if min(edge) % 41 == 0]
INCIDENTS = 25
TTLS = [None, 1, 3, 8, 20, 45]


class Town:
    def __init__(self, options: Namespace, recorder: Recorder) -> None:
        self.options, self.recorder = options, recorder
        self.caller = Caller(options.town, recorder)
        self.file = options.record / "town.osm"
        self.changed = [streets.EDGES[0]]
        self.has_feeds = False

    def prepare(self) -> None:
        self.file.write_text(streets.as_osm())
        drop_space(self.options, self.caller, "audit-town")
        commands.output(*self.load())
        await_caches(self.caller)

    def load(self) -> tuple:
        where = "--cluster", self.options.cluster, "--space", "audit-town"
        return commands.installed(self.options, "meridian"), "load", *where, self.file

    def steps(self) -> Steps:
        writes = [(self.speeds, 0.5), (self.incident, 1.5), (self.closure, 2), (self.release, 15)]
        steps = writes + [(self.trip, 0.2), (self.lists, 0.7)]
        return [(self.await_feeds, 1)] + [
            (lambda step=step: self.has_feeds and step(), pause) for step, pause in steps
        ]

    def await_feeds(self) -> None:
        """A space of an earlier release gets this one's rules soon after the upgrade's end."""
        if self.has_feeds or not commands.is_current(self.options):
            return
        for server in self.caller.servers:
            words = "ready", "DELETE", "/v1/incidents/none", None, server
            until(lambda: self.caller.once(*words, timeout=10)["status"] == 200, "the new rules")
        self.has_feeds = True

    def speeds(self) -> None:
        edges = random.sample(random.choice([streets.EDGES, streets.EDGES, CLOSABLE]), 3)
        rows, ttl = [[*edge, random.randint(5, 130)] for edge in edges], random.choice(TTLS)
        observed = random.choice([None, round(now() - random.uniform(0, 600), 3)])
        given = {"ttl": ttl, "observed_at": observed}
        query = "&".join(f"{name}={value}" for name, value in given.items() if value)
        self.caller.keyed(
            "town.speeds", "POST", f"/v1/speeds?{query}", as_csv(rows), rows=rows, **given
        )
        self.changed = self.changed[-60:] + edges

    def incident(self) -> None:
        name = f"incident-{random.randrange(INCIDENTS)}"
        path, ttl = f"/v1/incidents/{name}", random.choice(TTLS)
        if random.random() < 0.25:
            self.caller.keyed("town.incident", "DELETE", path, name=name, edges=[], ttl=None)
            return
        edges = random.sample(CLOSABLE, 3)
        edges = list({*edges, edges[0][::-1]})
        body = {"edges": edges} | ({"ttl": ttl} if ttl else {})
        self.caller.keyed("town.incident", "PUT", path, body, name=name, edges=edges, ttl=ttl)

    def closure(self) -> None:
        rows = [[*random.choice(CLOSABLE), word] for word in ["open"] * 6 + ["closed"]]
        self.caller.keyed("town.closure", "POST", "/v1/traffic", as_csv(rows), rows=rows)

    def trip(self) -> None:
        first = random.choice(random.choice([self.changed, CLOSABLE]))
        last = random.choice(
            [edge for edge in random.sample(streets.EDGES, 3) if {*edge} != {*first}]
        )
        points = [(*edge, random.uniform(0.2, 0.8)) for edge in random.sample([first, last], 2)]
        places = [streets.position_of(point, random.uniform(-20, 20)) for point in points]
        path = "/v1/route?from={:.6f},{:.6f}&to={:.6f},{:.6f}".format(*places[0], *places[1])
        self.caller.call("town.trip", "GET", path, points=points)

    def lists(self) -> None:
        self.caller.call("town.changes", "GET", "/v1/traffic")
        self.caller.call("town.incidents", "GET", "/v1/incidents")

    def release(self) -> None:
        tiers = ["--tiers"] * (random.random() < 0.1)
        self.recorder.add("town.release", attempts=replace_map(lambda: (*self.load(), *tiers)))

    def finish(self) -> None:
        self.lists()
