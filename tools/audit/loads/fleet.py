"""One feed of traffic for a car, a truck and a van, which are loaded and released under it."""

import itertools
import json
import random
import time
from argparse import Namespace
from functools import partial

import commands
import streets
from calls import Caller
from graph import as_csv
from loads.releases import replace_map
from loads.roads import await_caches, drop_space
from loads.space import Steps, until
from record import Recorder, now

# No street is faster than the first weight, so any way round an edge costs three times that.
# A route between an edge's ends thus shows its live weight, or that it is closed.
WEIGHTS = range(10_000, 30_000)
WEIGHED, CLOSABLE, CONTESTED = (streets.EDGES[first::331] for first in (0, 100, 200))
WRITERS = 2
# The van has the car's weights, so all its routes must equal the car's.
VAN = {"name": "van", "like": "car"}


class Fleet:
    def __init__(self, options: Namespace, recorder: Recorder) -> None:
        self.options, self.recorder = options, recorder
        self.caller = Caller(options.fleet, recorder)
        self.file, self.van = options.record / "fleet.osm", options.record / "van.json"
        self.profiles, self.unloaded = ["car"], {"truck": "truck", "van": self.van}
        self.weights = itertools.cycle(WEIGHTS)

    def prepare(self) -> None:
        self.file.write_text(streets.as_osm())
        self.van.write_text(json.dumps(VAN))
        for suffix in "-truck", "-van", "":
            drop_space(self.options, self.caller, f"audit-fleet{suffix}")
        commands.output(*self.load())
        await_caches(self.caller)
        self.send([[*edge, WEIGHTS[0]] for edge in WEIGHED + CLOSABLE])

    def load(self, *words: object) -> tuple:
        where = "--cluster", self.options.cluster, "--space", "audit-fleet"
        return commands.installed(self.options, "meridian"), "load", *where, *words, self.file

    def steps(self) -> Steps:
        steps = [(partial(self.weigh, WEIGHED[n::WRITERS]), 0.4) for n in range(WRITERS)]
        steps += [(partial(self.contest, server), 1.5) for server in self.caller.servers]
        return steps + [(self.incident, 1), (self.look, 0.15), (self.release, 10)]

    def send(self, rows: list[list]) -> None:
        self.caller.keyed("fleet.write", "POST", "/v1/traffic", as_csv(rows), rows=rows)

    def weigh(self, edges: list[streets.Edge]) -> None:
        edge = random.choice(edges)
        self.send([[*edge, "closed" if random.random() < 0.2 else next(self.weights)]])
        self.ask("fleet.route", edge, random.choice(self.profiles))

    def incident(self) -> None:
        edge = random.choice(CLOSABLE)
        method, body, weight = random.choice(
            [("PUT", {"edges": [edge]}, "closed"), ("DELETE", None, WEIGHTS[0])]
        )
        path = "/v1/incidents/at-{}-{}".format(*edge)
        self.caller.keyed("fleet.write", method, path, body, rows=[[*edge, weight]])
        self.ask("fleet.route", edge, random.choice(self.profiles))

    def contest(self, server: str) -> None:
        """These requests overlap, and one that fails is never sent again."""
        time.sleep(-now() % 1)
        rows = [[*edge, next(self.weights)] for edge in CONTESTED]
        self.caller.once("fleet.contest", "POST", "/v1/traffic", as_csv(rows), server)

    def look(self) -> None:
        self.ask("fleet.route", random.choice(WEIGHED + CLOSABLE), random.choice(self.profiles))

    def ask(self, op: str, edge: streets.Edge, profile: str) -> int | str:
        path = "/v1/route?from={}&to={}".format(*edge) + f"&profile={profile}" * (profile != "car")
        return shown_weight(self.caller.call(op, "GET", path, edge=edge, profile=profile))

    def release(self) -> None:
        """It first adds the profiles, one at a time, and then releases the map for all."""
        if not commands.is_current(self.options):
            return
        if not self.unloaded:
            attempts = replace_map(self.load, maps=len(self.profiles))
            self.recorder.add("fleet.release", attempts=attempts)
            return
        name, profile = self.unloaded.popitem()
        attempts = replace_map(lambda: self.load("--profile", profile))
        path = f"/v1/route?from=1&to=2&profile={name}"
        for server in self.caller.servers:
            asked = partial(self.caller.once, "ready", "GET", path, server=server, timeout=10)
            until(lambda: asked()["status"] == 200, f"the {name} at {server}")
        self.recorder.add("fleet.added", profile=name, attempts=attempts)
        self.profiles = [*self.profiles, name]

    def settled_weights(self) -> dict[str, list] | None:
        """The car is read first and last, since a request that got no reply may still apply."""
        *weights, car_again = (
            [self.ask("fleet.end", edge, profile) for edge in CONTESTED]
            for profile in [*self.profiles, "car"]
        )
        return dict(zip(self.profiles, weights)) if weights[0] == car_again else None

    def finish(self) -> None:
        for edge, profile in itertools.product(WEIGHED + CLOSABLE, self.profiles):
            self.ask("fleet.route", edge, profile)
        weights = until(self.settled_weights, "an end of the late requests")
        trips = [random.sample(streets.NODES, 2) for _ in range(50)]
        times = {
            profile: [self.trip(ends, profile) for ends in trips]
            for profile in self.profiles
            if profile != "truck"
        }
        self.recorder.add("fleet.final", weights=weights, times=times)

    def trip(self, ends: list[int], profile: str) -> int | None:
        path = "/v1/route?from={}&to={}&profile={}".format(*ends, profile)
        return self.caller.call("fleet.end", "GET", path)["got"]["time"]


def shown_weight(route: dict) -> int | str:
    time = route["got"]["time"]
    return "closed" if time is None or time >= WEIGHTS.stop else time
