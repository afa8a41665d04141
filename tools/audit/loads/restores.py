"""A backup is restored again and again, and sometimes killed, while every node is asked for it."""

import random

import commands
from loads.space import SpaceLoad

ROWS = 20_000
COPY = "audit-shelf-copy"


class Restores(SpaceLoad):
    name = "shelf"
    program = "audit/programs/Dials.java"

    def prepare(self):
        super().prepare()
        rows = [{"id": number, "value": number} for number in range(ROWS)]
        self.caller.call("shelf.fill", "POST", f"{self.space}/tuples/Dial", rows, timeout=60)
        self.file, self.cluster = self.options.record / "shelf.backup", self.options.cluster
        where = "--cluster", self.cluster, "--space", "audit-shelf"
        commands.output("blackboard", "backup", *where, self.file)

    def steps(self):
        return [(self.restore, 5), (self.count, 0.03)]

    def restore(self):
        self.drop(f"/v1/spaces/{COPY}")
        where = "--cluster", self.cluster, "--space", COPY, "--partitions", random.choice([2, 5])
        patience = random.choice([random.uniform(0.5, 3), 120, 120])
        done = commands.attempt("blackboard", "restore", *where, self.file, timeout=patience)
        self.recorder.add("shelf.restore", exit=done.returncode, said=done.stderr[-300:])

    def count(self):
        path = f"/v1/spaces/{COPY}/tuples/Dial/count"
        self.caller.once("shelf.count", "GET", path, answers=(200, 404))

    def finish(self):
        self.file.unlink()
