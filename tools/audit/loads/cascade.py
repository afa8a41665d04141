"""A space in tiers, whose runs overlap, read while they go on."""

import random

from loads.backups import Backups
from loads.space import SpaceLoad
from record import now

TIERS, WIDTH = 3, 8


class Cascade(SpaceLoad):
    name = "cascade"
    program = "audit/programs/Cascade.java"

    def steps(self):
        self.backups = Backups(self)
        return [(self.pour, 0.1)] * 4 + [(self.look, 0.2), (self.ask, 0.3), (self.backups.take, 30)]

    def pour(self):
        """Some drops enter at a later tier."""
        drop = {"id": next(self.ids), "step": random.choice([0, 0, 0, 2, 4])}
        self.write("cascade.write", "Drop", [drop])

    def look(self):
        self.scan("cascade.scan", "Basin", random.choice([10, 100]))

    def ask(self):
        path = f"{self.space}/queries/Survey"
        asked = self.caller.call("query", "POST", path, {"count": TIERS * WIDTH})
        self.recorder.add("cascade.scan", begin=asked["begin"], end=now(), **asked["got"]["answer"])

    def finish(self):
        self.look()
        self.backups.restore_last({"copy.basins": "Basin"})
