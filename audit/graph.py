"""A graph under traffic as the manual defines it, and plain Dijkstra on it."""

import csv
import heapq
from collections import defaultdict


class Graph:
    def __init__(self, folder):
        self.loaded = {}
        with open(folder / "graph.gr") as lines:
            for kind, *words in map(str.split, lines):
                if kind == "p":
                    self.vertices = int(words[1])
                elif kind == "a" and words[0] != words[1]:
                    tail, head, weight = map(int, words)
                    self.loaded[tail, head] = min(weight, self.loaded.get((tail, head), weight))
        self.open = defaultdict(dict)
        for (tail, head), weight in self.loaded.items():
            self.open[tail][head] = weight
        with open(folder / "origins.csv") as lines:
            self.origins = parse_origins(lines)

    def apply(self, tail, head, weight):
        if weight == "reset":
            weight = self.loaded.get((tail, head), "closed")
        if weight == "closed":
            self.open[tail].pop(head, None)
        else:
            self.open[tail][head] = weight

    def times(self, sources, limit=None, target=None):
        """The time to each vertex within the limit, or at least to the target."""
        limit = float("inf") if limit is None else limit
        settled, best = {}, dict.fromkeys(sources, 0)
        queue = [(0, source) for source in sorted(best)]
        while queue and target not in settled:
            time, vertex = heapq.heappop(queue)
            if vertex not in settled:
                settled[vertex] = time
                for head, weight in self.open[vertex].items():
                    arrival = time + weight
                    if arrival <= limit and (head not in best or arrival < best[head]):
                        best[head] = arrival
                        heapq.heappush(queue, (arrival, head))
        return settled

    def length(self, path):
        """None if the path uses an edge that is closed or missing."""
        weights = [self.open[tail].get(head) for tail, head in zip(path, path[1:])]
        return None if None in weights else sum(weights)


def parse_origins(lines):
    """Each name's members and limit."""
    origins = {}
    for row in csv.DictReader(lines):
        limit = int(row["limit"]) if row["limit"] else None
        origins.setdefault(row["origin"], ([], limit))[0].append(int(row["vertex"]))
    return origins
