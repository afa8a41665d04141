"""What only the Java client promises: the order of pipelined writes, and mirrors."""

import random

import commands
from loads.bank import ACCOUNTS
from loads.space import SpaceLoad
from record import now

KEYS, LINKS = 5, 50


class Java(SpaceLoad):
    name = "chains"
    program = "audit/programs/Chains.java"

    def steps(self):
        """It starts only now, since the bank is another workload's to deploy."""
        self.user = commands.JavaClient("JavaUser", self.options.cluster)
        return [(self.turn, 0)]

    def turn(self):
        last = next(self.ids) * LINKS
        refused, unknown, links = self.user.ask("chain", KEYS, last - LINKS + 1, last)
        unsaved = {"refused": refused, "unknown": unknown}
        self.recorder.add("chain", keys=KEYS, last=last, links=links, **unsaved)
        begin, view = now(), random.choice(["fresh", "latest"])
        rows = [dict(zip(("id", "balance", "step"), row)) for row in self.user.ask(view, ACCOUNTS)]
        if rows:
            # The latest view may be of any age.
            begin = begin if view == "fresh" else 0
            self.recorder.add("bank.mirror", begin=begin, end=now(), tuples=rows)

    def finish(self):
        self.turn()
        self.user.close()
