"""A space that works in runs and stages, read while the runs go on."""

import random

from loads.backups import Backups
from loads.space import SpaceLoad

POTS = 11


class Pots(SpaceLoad):
    name = "pots"
    program = "audit/programs/Pots.java"

    def steps(self):
        self.backups = Backups(self)
        return [(self.give, 0.2)] * 4 + [(self.look, 0.2), (self.backups.take, 20)]

    def give(self):
        self.write("pot.give", "Gift", [{"id": next(self.ids), "hops": random.choice([0, 3, 25])}])

    def look(self):
        self.scan("pot.scan", "Pot", random.choice([4, 100]))

    def finish(self):
        self.look()
        self.scan("pot.sights", "Sight")
        self.backups.restore_last({"copy.pots": "Pot", "copy.sights": "Sight"})
