"""A Java client moves items between partitions, while they are scanned and backed up."""

import commands
from loads.backups import Backups
from loads.space import SpaceLoad
from record import now

ITEMS, STEPS = 24, 10


class Movers(SpaceLoad):
    name = "items"
    program = "audit/programs/Items.java"
    partitions = 24

    def prepare(self):
        super().prepare()
        self.write("item.put", "Item", [{"key": n, "id": n, "step": 0} for n in range(ITEMS)])

    def steps(self):
        self.mover = commands.JavaClient("JavaMover", self.options.cluster)
        self.backups = Backups(self)
        return [(self.move, 0.1), (self.look, 0.02), (self.backups.take, 60)]

    def move(self):
        last = next(self.ids) * STEPS
        self.mover.ask(ITEMS, last - STEPS + 1, last)
        self.recorder.add("item.moved", end=now(), step=last)

    def look(self):
        self.scan("item.scan", "Item")

    def finish(self):
        self.mover.close()
        self.look()
        for begin, file in self.backups.taken:
            tuples = self.scan("copy.items", "Item", space=self.backups.restore(file))["tuples"]
            self.recorder.add("item.backup", begin=begin, tuples=tuples)
