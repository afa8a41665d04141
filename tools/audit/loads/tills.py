"""One writer at each key, whose tasks also change watched rows on other partitions."""

import random
from functools import partial

from loads.space import SpaceLoad

TILLS, GAUGES = 4, range(100, 106)


class Tills(SpaceLoad):
    name = "tills"
    program = "audit/programs/Tills.java"

    def prepare(self):
        super().prepare()
        self.gauges = self.watch("gauge.watch", "Gauge")

    def steps(self):
        return [(partial(self.ring, till), 0.3) for till in range(TILLS)] + [
            (self.gauges.poll, 0.1)
        ]

    def ring(self, till):
        """Each write follows the last at once, while that one's tasks wait for other partitions."""
        for kind in random.choices(["Sale", "Refund"], k=2):
            gauges = random.choices(random.sample(GAUGES, 2), k=random.choice([1, 8]))
            tuples = [{"till": till, "number": next(self.ids), "gauge": gauge} for gauge in gauges]
            self.write("till.write", kind, tuples)
        self.write("till.write", "Rate", [{"id": till, "value": next(self.ids)}])

    def finish(self):
        self.settle("till.await")
        self.gauges.drain(len(self.scan("till.slips", "Slip")["tuples"]))
