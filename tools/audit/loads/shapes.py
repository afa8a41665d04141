"""The examples, for the kinds of rule that the other workloads lack."""

import random
import string
import uuid

from loads.space import SpaceLoad, until


class Rides(SpaceLoad):
    """Riders choose among drivers on other partitions, while a timer competes for them."""

    name = "rides"
    program = "examples/Rides.java"

    def steps(self):
        return [(lambda: self.arrive("Rider", 4), 0.2), (lambda: self.arrive("Driver", 3), 0.2)]

    def arrive(self, kind, count):
        zones = [{"x": random.randrange(4), "y": random.randrange(4)} for _ in range(count)]
        people = [{"id": next(self.ids), "zone": zone} for zone in zones]
        self.write(f"ride.{kind.lower()}s", kind, people)

    def finish(self):
        until(lambda: not self.get("ride.count", "Rider/count")["got"]["count"], "every ride")
        self.settle("ride.await")
        self.scan("ride.rides", "Ride")
        self.scan("ride.idle", "Driver")


class Words(SpaceLoad):
    """Rounds of merges and gathers. The counts are read when a round is called finished."""

    name = "words"
    program = "examples/WordCount.java"

    def steps(self):
        return [(self.finish, 0.3)]

    def finish(self):
        weights = [1 / rank for rank in range(1, 27)]
        texts = [" ".join(random.choices(string.ascii_lowercase, weights, k=20)) for _ in range(10)]
        self.write("word.write", "Line", [{"id": next(self.ids), "text": text} for text in texts])
        self.settle("word.await")
        counts, top = (self.get("word.read", kind)["got"]["tuples"] for kind in ("Count", "Top"))
        self.recorder.add("word.round", texts=texts, counts=counts, top=top)


class Diners(SpaceLoad):
    """Each dinner has a space of its own, so spaces are created and dropped during the faults."""

    name = "diners"
    program = "examples/Philosophers.java"

    def prepare(self):
        pass

    def write(self, op, kind, tuples):
        """It is not sent again once it has worked, since its space is soon gone."""
        self.caller.call(op, "POST", f"{self.space}/tuples/{kind}", tuples, key=uuid.uuid4().hex)

    def steps(self):
        return [(self.finish, 4)]

    def finish(self):
        self.space = f"/v1/spaces/audit-diners-{next(self.ids)}"
        super().prepare()
        seats, meals = random.randint(2, 12), random.randint(1, 20)
        self.write("dinner.write", "Fork", [{"seat": n, "uses": 0} for n in range(seats)])
        hungry = [{"seat": n, "seats": seats, "meals": meals} for n in range(seats)]
        self.write("dinner.write", "Hungry", hungry)
        self.settle("dinner.await")
        forks, full = (self.get("dinner.read", kind)["got"]["tuples"] for kind in ("Fork", "Full"))
        self.recorder.add("dinner", seats=seats, meals=meals, forks=forks, full=full)
        self.drop(self.space)
