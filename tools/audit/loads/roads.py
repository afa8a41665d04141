"""Meridian: traffic and origins change while routes, tables and reach sets are asked for."""

import random
import uuid
from functools import partial
from urllib.parse import urlencode

import commands
from calls import Caller, local_part
from graph import Graph, as_csv
from loads.space import until

WRITERS = 3
# So many partitions get tiers and doors, as a large cluster does.
WIDE = 64
MOVING = "moving"
HEADER = "origin,vertex,limit\n"


class Roads:
    prefix = "road"

    def __init__(self, options, recorder):
        self.options, self.recorder = options, recorder
        self.caller = Caller(self.services(), recorder)
        self.live = {}

    def services(self):
        return self.options.meridian

    def op(self, name):
        return f"{self.prefix}.{name}"

    def prepare(self):
        folder = self.options.record
        size = "--edges", self.options.edges, "--updates", 1, "--lookups", 1
        load_graph(self.options, self.caller, "audit-roads", folder, size, "--partitions", WIDE)
        with Graph(folder) as self.graph:
            self.loaded = self.graph.weights("edges")
        # Each edge has one writer, so the order of its rows is known.
        edges = list(self.loaded) + [tuple(self.vertices(2)) for _ in range(30)]
        edges = list(dict.fromkeys(edges))
        self.edges = [edges[writer::WRITERS] for writer in range(WRITERS)]
        self.move_origin()

    def steps(self):
        steps = [(partial(self.traffic, edges), 0.25) for edges in self.edges]
        for server in self.services():
            steps += [(partial(self.look, server, stale), 0.15) for stale in (True, False)]
        steps += [(self.move_origin, 2), (self.drop_origin, 3), (self.malformed, 3)]
        return steps + [(self.wide_look, 1), (self.paged_look, 1), (self.batched_look, 1)]

    def vertices(self, count):
        return random.sample(range(1, self.graph.vertices + 1), count)

    def traffic(self, edges):
        # The end of the list is hit most: it holds the edges that were not loaded.
        pool = random.choice([edges, edges, edges[-40:]])
        chosen = random.choices(pool, k=random.choice([1, 10, 60]))
        rows = [[*edge, self.weight(edge)] for edge in chosen]
        if random.random() < 0.1:
            rows.insert(random.randrange(len(rows)), [1, self.graph.vertices + 7, 5])
        body, meant = as_csv(rows), [self.meant(*row) for row in rows]
        saved = self.caller.keyed(self.op("traffic"), "POST", "/v1/traffic", body, rows=meant)
        run = max(filter(None, saved["got"]["runs"]))
        # The ends of an edge that has just changed are where a late answer differs most.
        ask = {"from": rows[-1][0], "to": rows[-1][1], "path": "true"}
        ask |= random.choice([{}, {}, {"min_run": run}, {"min_run": run, "stale": "ok"}])
        self.caller.call(self.op("route"), "GET", f"/v1/route?{urlencode(ask)}", ask=ask)

    def meant(self, tail, head, weight):
        """For the checker, "open" is the last row that was no closure."""
        if weight == "open":
            weight = self.live.get((tail, head), "reset")
        elif weight != "closed":
            self.live[tail, head] = weight
        return [tail, head, weight]

    def weight(self, edge):
        usual = self.loaded.get(edge, 200_000)
        odd = random.choice(["closed", "closed", "reset", "reset", "reset", 0, 2**31 - 1])
        return odd if random.random() < 0.15 else int(usual * random.uniform(0.3, 3.5))

    def malformed(self):
        tail, head = random.choice(self.edges[0])
        body = f"{tail},{head},1\n{tail},oops\n"
        self.caller.call(self.op("malformed"), "POST", "/v1/traffic", body, answers=(200, 400))

    def move_origin(self):
        limit = random.choice(["", 300_000, 900_000])
        rows = [f"{MOVING},{vertex},{limit}\n" for vertex in self.vertices(random.choice([1, 5]))]
        self.caller.keyed(self.op("origin"), "POST", "/v1/origins", HEADER + "".join(rows))

    def drop_origin(self):
        name, (vertex,) = f"brief-{uuid.uuid4().hex}", self.vertices(1)
        self.caller.keyed(self.op("origin"), "POST", "/v1/origins", f"{HEADER}{name},{vertex},\n")
        self.caller.keyed(self.op("drop"), "DELETE", f"/v1/origins/{name}")
        path = f"/v1/route?origin={name}&to={vertex}"
        self.caller.call(self.op("dropped"), "GET", path, answers=(200, 404))

    def origin(self):
        return random.choice([MOVING, "depots", "capital", random.choice(list(self.graph.origins))])

    def look(self, server, stale):
        start, end = self.vertices(2)
        ask = random.choice([{"from": start}, {"origin": self.origin()}]) | {"to": end}
        ask |= random.choice([{}, {"path": "true"}]) | ({"stale": "ok"} if stale else {})
        if ask.get("origin") == MOVING and stale:
            # A run from before the origin was first added would rightly not know it.
            ask["origin"] = "depots"
        path = f"/v1/route?{urlencode(ask)}"
        self.caller.once(self.op("route"), "GET", path, server=server, timeout=3, ask=ask)

    def wide_look(self):
        starts, ends = (",".join(map(str, self.vertices(count))) for count in (2, 5))
        self.caller.call(self.op("table"), "GET", f"/v1/table?from={starts}&to={ends}", ask={})
        ask = {"origin": random.choice([MOVING, random.choice(list(self.graph.origins))])}
        path = f"/v1/reach?page_size=100000&{urlencode(ask)}"
        self.caller.call(self.op("reach"), "GET", path, ask=ask)

    def batched_look(self):
        """Records each lookup of a batch as an answer of its own."""
        asks = [dict(zip(("from", "to"), self.vertices(2)), path=True) for _ in range(4)]
        asks.append({"origin": MOVING, "to": self.vertices(1)[0]})
        batch = self.caller.once(self.op("batch"), "POST", "/v1/routes", asks)
        for ask, got in zip(asks, batch["got"]["routes"]) if batch["status"] == 200 else []:
            got, tries = {"run": batch["got"]["run"]} | got, batch["tries"]
            self.caller.note(self.op("route"), f"/v1/routes {ask}", None, got, tries, (), ask=ask)

    def paged_look(self):
        """Records a reach set's pages, which all come from one service, as one answer."""
        server, ask, pages = random.choice(self.services()), {"origin": "capital"}, []
        path = first = f"/v1/reach?page_size={self.graph.vertices // 3}&origin=capital"
        while path:
            tried, got = self.caller.send(server, "GET", path, None, None, timeout=3)
            if tried["status"] != 200:
                return
            pages.append((tried, got))
            path = got.get("next") and local_part(got["next"])
        whole = {key: [n for _, got in pages for n in got[key]] for key in ("vertices", "times")}
        runs, tries = [got["run"] for _, got in pages], [tried for tried, _ in pages]
        whole["run"] = runs[0]
        self.caller.note(self.op("reach"), first, None, whole, tries, (200,), ask=ask, runs=runs)

    def finish(self):
        self.wide_look()
        list_changes(self.caller, self.prefix)


def load_graph(options, caller, space, folder, size, *flags):
    """Generates a graph, loads it, and waits for the caller's services."""
    commands.output("meridian", "generate", "--out", folder, "--seed", options.seed, *size)
    files = folder / "graph.gr", "--coords", folder / "graph.co"
    files += "--origins", folder / "origins.csv"
    where = "--cluster", options.cluster, "--space", space, *flags
    drop_space(options, caller, space)
    commands.output(commands.installed(options, "meridian"), "load", *where, *files)
    await_caches(caller)


def drop_space(options, caller, space):
    nodes = Caller(options.http, caller.recorder)
    nodes.call("drop", "DELETE", f"/v1/spaces/{space}", answers=(200, 404), timeout=60)


def await_caches(caller):
    for server in caller.servers:
        ready = partial(caller.once, "ready", "GET", "/ready", server=server)
        until(lambda: ready()["status"] == 200, f"a warm cache at {server}")


def list_changes(caller, prefix):
    path = "/v1/traffic"
    while path:
        path = caller.call(f"{prefix}.changes", "GET", path, timeout=30)["got"].get("next")
        path = path and local_part(path)
    caller.call(f"{prefix}.status", "GET", "/v1/status")
