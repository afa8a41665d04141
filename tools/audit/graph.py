"""A graph under traffic, held by Dijkstra.java, and its origins."""

import csv
import json

import commands

NO_LIMIT = 2**62


class Graph:
    def __init__(self, folder):
        self.process = commands.java("audit/Dijkstra.java", folder / "graph.gr")
        self.vertices = self.ask("vertices")
        with open(folder / "origins.csv") as lines:
            self.origins = parse_origins(lines)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.communicate()

    def ask(self, *words):
        words = [",".join(map(str, word)) if isinstance(word, list) else word for word in words]
        print(*words, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def apply(self, run, rows):
        self.process.stdin.write(f"run {run}\n{as_csv(rows)}")

    def times(self, sources, limit=None, targets=()):
        """The time to each target within the limit; with no targets, to every vertex within it."""
        return dict(self.ask("times", sources, list(targets), NO_LIMIT if limit is None else limit))

    def length(self, path):
        """None if the path uses an edge that is closed or missing."""
        known = all(1 <= vertex <= self.vertices for vertex in path)
        return self.ask("length", path) if known else None

    def weights(self, which):
        """Of the loaded "edges", the hub's "spokes", or the "changes" since the load."""
        return {(tail, head): "closed" if w < 0 else w for tail, head, w in self.ask(which)}


def as_csv(rows):
    return "".join([f"{tail},{head},{weight}\n" for tail, head, weight in rows])


def parse_origins(lines):
    """Each name's members and limit."""
    origins = {}
    for row in csv.DictReader(lines):
        limit = int(row["limit"]) if row["limit"] else None
        origins.setdefault(row["origin"], ([], limit))[0].append(int(row["vertex"]))
    return origins
