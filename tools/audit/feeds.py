"""The rush's traffic, which is too much to record: client and checker both work it out."""

import csv
import random
from collections import Counter

from graph import Graph

STREET_FEEDS, HUB_FEEDS = 64, 8
# At the main job's 40,000 updates a second, these give requests of 200 rows and a storm of 5,000.
REQUESTS_A_SECOND, STORM_SHARE = 200, 1 / 8


class Feeds:
    """Each edge belongs to one feed, and a feed has one writer, so an edge's order is known."""

    def __init__(self, folder, rate):
        self.size = max(10, rate // REQUESTS_A_SECOND)
        with Graph(folder) as graph:
            spokes = graph.weights("spokes")
        ((hub, _),) = Counter(vertex for edge in spokes for vertex in edge).most_common(1)
        self.feeds = [[] for _ in range(STREET_FEEDS + HUB_FEEDS)]
        # Neighbours share a feed, so that a request holds stretches of road.
        dealt = {}
        with open(folder / "traffic.csv") as lines:
            for row in csv.DictReader(lines):
                tail, head, weight = int(row["from"]), int(row["to"]), row["weight"]
                if hub not in (tail, head):
                    weight = weight if weight == "closed" else int(weight)
                    feed = dealt.setdefault(tail // 16, len(dealt) % STREET_FEEDS)
                    self.feeds[feed].append((tail, head, weight))
        dice = random.Random(rate)
        for edge in dice.choices(list(spokes), k=2 * len(spokes)):
            weight = int(spokes[edge] * dice.uniform(0.5, 3))
            self.feeds[STREET_FEEDS + sum(edge) % HUB_FEEDS].append((*edge, weight))
        self.rates = [rate / STREET_FEEDS] * STREET_FEEDS
        self.rates += [rate * STORM_SHARE / HUB_FEEDS] * HUB_FEEDS

    def rows(self, feed, number):
        """A feed goes round and round, with other weights on each lap."""
        rows = self.feeds[feed]
        lap, start = divmod(number, -(-len(rows) // self.size))
        chosen = rows[start * self.size : (start + 1) * self.size]
        return [(tail, head, w if w == "closed" else w + lap * 7) for tail, head, w in chosen]
