"""Rows that one client each counts upward, read at every server, cut off or not."""

import random
from functools import partial

from loads.space import SpaceLoad

DIALS = 6


class Dials(SpaceLoad):
    name = "dials"
    program = "audit/programs/Dials.java"

    def prepare(self):
        super().prepare()
        for dial in range(DIALS):
            self.turn(dial)

    def steps(self):
        turns = [(partial(self.turn, dial), 0.1) for dial in range(DIALS)]
        return turns + [(partial(self.read, server), 0.03) for server in self.options.http]

    def turn(self, dial):
        return self.write("dial.set", "Dial", [{"id": dial, "value": next(self.ids)}])

    def read(self, server):
        dial = random.randrange(DIALS)
        path = f"{self.space}/tuples/Dial?id={dial}"
        self.caller.once("dial.read", "GET", path, server=server, dial=dial)

    def finish(self):
        used, other = self.turn(0), [{"id": 0, "value": -1}]
        self.caller.call("dial.clash", "POST", used["path"], other, used["key"], answers=(200, 400))
        for dial in range(DIALS):
            self.get("dial.read", f"Dial?id={dial}", dial=dial)
