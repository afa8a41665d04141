"""A space with runs whose stages gather. One of the faults gives it five replicas."""

import random

from loads.space import SpaceLoad

BOXES = 9


class Ballots(SpaceLoad):
    name = "ballots"
    program = "audit/programs/Ballots.java"

    def steps(self):
        return [(self.vote, 0.1)] * 8 + [(self.look, 0.2)]

    def vote(self):
        self.write("ballot.vote", "Vote", [{"id": next(self.ids)}])

    def look(self):
        self.scan("ballot.scan", "Box", random.choice([4, 100]))

    def finish(self):
        self.settle("ballot.await")
        self.look()
        self.caller.call("ballot.stats", "GET", f"{self.space}/stats")
