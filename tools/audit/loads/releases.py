"""Meridian under traffic, while two maps of the same roads replace each other."""

import itertools
import random
import shutil
from collections.abc import Callable

import commands
from calls import local_part
from graph import Graph
from loads.roads import WRITERS, Roads, await_caches, drop_space
from loads.space import until

MAPS = "map-0", "map-1"
# The run by which a release has switched, if it was never confirmed.
NEVER = 2**62


class Releases(Roads):
    prefix = "map"

    def services(self):
        return self.options.maps

    def prepare(self):
        self.folders = first, second = [self.options.record / name for name in MAPS]
        size = "--edges", self.options.edges, "--updates", 1, "--lookups", 1
        commands.output("meridian", "generate", "--out", first, "--seed", self.options.seed, *size)
        shutil.copytree(first, second)
        for folder in self.folders:
            reweigh(folder / "graph.gr")
        drop_space(self.options, self.caller, "audit-maps")
        self.shown = 0
        self.tiered, self.turns = False, itertools.count()
        commands.output(*self.load(), *self.files(), "--origins", first / "origins.csv")
        await_caches(self.caller)
        with Graph(first) as self.graph:
            self.loaded = self.graph.weights("edges")
        self.edges = [list(self.loaded)[writer::WRITERS] for writer in range(WRITERS)]
        self.move_origin()

    def load(self):
        meridian = commands.installed(self.options, "meridian")
        return meridian, "load", "--cluster", self.options.cluster, "--space", "audit-maps"

    def files(self):
        folder = self.folders[self.shown]
        return folder / "graph.gr", "--coords", folder / "graph.co"

    def steps(self):
        return super().steps() + [(self.release, 8)]

    def weight(self, edge):
        """Live weights are odd, and loaded ones even, so that it is plain which must be kept."""
        weight = super().weight(edge)
        if random.random() < 0.1:
            weight = "open"
        return weight if isinstance(weight, str) else weight | 1

    def release(self):
        """A release without a file keeps the map, and gives the space tiers."""
        if random.random() < 0.25 or not self.tiered and next(self.turns) >= 2:
            self.replace("map.reread", "--tiers")
            self.tiered = True
        else:
            self.shown = 1 - self.shown
            self.replace("map.release", *self.files())

    def replace(self, op, *words):
        before = self.run()
        paths = "/v1/reach?origin=capital&page_size=10", "/v1/traffic"
        # The pages of a list keep to one map only once the upgrade from 0.4.0 is finalized.
        paths = paths if commands.is_current(self.options) else []
        pages = [self.caller.call("map.page", "GET", path)["got"] for path in paths]
        after, attempts = NEVER, []
        try:
            attempts = replace_map(lambda: (*self.load(), *words))
            after = self.run()
        finally:
            # A release that timed out may switch all the same.
            self.recorder.add(op, before=before, after=after, attempts=attempts)
        for page, server in itertools.product(pages, self.services()):
            if page.get("next"):
                path, run = local_part(page["next"]), page["run"]
                self.caller.once("map.old_page", "GET", path, None, server, (200, 404), run=run)

    def run(self):
        ask = {"origin": "capital", "to": 1}
        asked = self.caller.call("map.route", "GET", "/v1/route?origin=capital&to=1", ask=ask)
        return asked["got"]["run"]


def replace_map(load: Callable[[], tuple], maps: int = 1) -> list[list]:
    """Some attempts are killed. The same release is tried until one succeeds."""
    attempts = []

    def succeeds() -> bool:
        patience = random.choice([random.uniform(1, 5), 120 * maps, 120 * maps])
        done = commands.attempt(*load(), "--replace", timeout=patience)
        attempts.append([done.returncode, done.stderr[-300:]])
        return done.returncode == 0

    try:
        until(succeeds, "a release")
    except TimeoutError as late:
        raise TimeoutError(f"{late}; its attempts ended with {attempts}") from None
    return attempts


def reweigh(file):
    lines = [line.split() for line in file.read_text().splitlines()]
    for words in lines:
        if words[:1] == ["a"]:
            words[3] = str(2 * int(int(words[3]) * random.uniform(0.4, 0.7)))
    file.write_text("".join(" ".join(words) + "\n" for words in lines))
