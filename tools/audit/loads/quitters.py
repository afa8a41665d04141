"""A Java client cancels or interrupts its takes at about the time of their replies."""

import random

import commands
from loads.space import SpaceLoad
from record import now

TAKERS, COUNT, LEASE_MS = 16, 100, 3_600_000


class Quitters(SpaceLoad):
    name = "errands"
    program = "audit/programs/Errands.java"

    def steps(self):
        self.taker = commands.JavaClient("JavaQuitter", self.options.cluster)
        return [(self.play, 0.05)]

    def play(self):
        first, how = next(self.ids) * TAKERS, random.choice(["cancel", "interrupt"])
        begin, kind = now(), random.choice(["Errand", "Tally"])
        played = self.errands if kind == "Errand" else self.tallies
        ids = list(range(first, first + TAKERS))
        seen = played(ids, lambda: self.taker.ask(kind, how, first, TAKERS))
        self.recorder.add(f"quit.{kind.lower()}", begin=begin, end=now(), how=how, ids=ids, **seen)

    def errands(self, ids, take):
        """Each was leased once before, so one that went back as it was is now leased again."""
        self.write("quit.write", "Errand", [{"desk": ids[0], "id": n} for n in ids])
        leases = self.lease(ids[0])["leases"]
        self.caller.call("quit.release", "POST", f"{self.space}/leases/release", leases)
        got = take()
        read = self.get("quit.read", f"Errand?desk={ids[0]}")["got"]["tuples"]
        again = self.lease(ids[0])
        done = [{"lease": lease, "outputs": {}} for lease in again.get("leases", [])]
        if done:
            self.caller.call("quit.complete", "POST", f"{self.space}/leases/complete", done)
        rest = {
            "leased": [e["id"] for e in again["tuples"]],
            "deliveries": again.get("deliveries", []),
        }
        return {"got": got, "read": [errand["id"] for errand in read], **rest}

    def lease(self, desk):
        query = f"Errand/lease?desk={desk}&max_tuples={TAKERS}&lease_ms={LEASE_MS}"
        return self.caller.keyed("quit.lease", "POST", f"{self.space}/tuples/{query}")["got"]

    def tallies(self, ids, take):
        self.write("quit.write", "Tally", [{"id": n, "count": COUNT} for n in ids])
        got = take()
        self.write("quit.write", "Tick", [{"id": n} for n in ids])
        return {"got": got}

    def finish(self):
        self.taker.close()
        self.settle("quit.await")
        self.scan("quit.errands", "Errand")
        self.scan("quit.tallies", "Tally")
