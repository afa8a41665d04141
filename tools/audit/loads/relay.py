"""Rounds of hopping tokens. The counters are read the moment that a round is called finished."""

import random

from loads.space import SpaceLoad


class Relay(SpaceLoad):
    name = "relay"
    program = "audit/programs/Relay.java"

    def steps(self):
        self.unjudged = []
        return [(self.round, 0.05)]

    def round(self):
        # A lone token is nearly always between partitions, where it is easiest to overlook.
        count, hops = random.choice([(1, 150), (100, 20), (100, 20), (300, 300)])
        tokens = [self.token(hops) for _ in range(count)]
        if next(self.ids) % 10 == 2:
            tokens.append(self.token(-3))
        self.write("relay.write", "Token", tokens)
        # If this round runs out of time, the next one's counters have its tokens too.
        self.unjudged += tokens
        ended = self.settle("relay.await", wait_ms=random.choice([0, 20, 900]))
        counters = self.get("relay.read", "Counter")["got"]["tuples"]
        failed = ended["failed_tasks"]
        tokens, self.unjudged = self.unjudged, []
        self.recorder.add("relay.round", tokens=tokens, failed=failed, counters=counters)

    def token(self, hops):
        return {"seed": random.randrange(1, 2**31 - 1), "hops": hops}

    def finish(self):
        self.round()
