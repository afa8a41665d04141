"""Parcels, which takers and a timer compete for, watched as they come and as they lapse."""

import random
from functools import partial

from loads.space import SpaceLoad, until

LANES = 4
LAPSE_SECONDS = 2


class Parcels(SpaceLoad):
    name = "parcels"
    program = "audit/programs/Parcels.java"

    def prepare(self):
        super().prepare()
        self.arrivals = self.watch("parcel.watch", "Parcel")
        self.lapses = self.watch("lapsed.watch", "Lapsed")
        self.taken = []

    def steps(self):
        steps = [(partial(self.send, lane), 0.1) for lane in range(LANES)]
        steps += [(partial(self.probe, server), 0.15) for server in self.options.http]
        steps += [(self.take, 0.1)] * 4
        return steps + [(self.arrivals.poll, 0.05), (self.lapses.poll, 0.005)]

    def send(self, lane):
        parcels = [{"id": next(self.ids), "lane": lane} for _ in range(random.randint(1, 3))]
        self.write("parcel.send", "Parcel", parcels)

    def probe(self, server):
        """A write with no key and no retry, so that every server is tried throughout a fault."""
        parcel = {"id": next(self.ids), "lane": LANES + random.randrange(20)}
        path = f"{self.space}/tuples/Parcel"
        self.caller.once("parcel.probe", "POST", path, [parcel], server=server)

    def take(self):
        lane = random.choice([None, random.randrange(LANES)])
        query = f"wait_ms={random.choice([0, 200])}&max_tuples={random.choice([1, 4])}"
        query += "" if lane is None else f"&lane={lane}"
        path = f"{self.space}/tuples/Parcel/take?{query}"
        self.taken += self.caller.keyed("parcel.take", "POST", path, lane=lane)["got"]["tuples"]

    def finish(self):
        until(lambda: not self.get("parcel.count", "Parcel/count")["got"]["count"], "every lapse")
        self.settle("parcel.await")
        lapsed = len(self.scan("parcel.lapsed", "Lapsed")["tuples"])
        self.lapses.drain(lapsed)
        self.arrivals.drain(lapsed + len(self.taken))
