"""Records that have grown a field, and that the older program's rules handle after a rollback."""

import random

from loads.space import SpaceLoad, Steps, until

DAY = 10
# What is asked of each booking. The second move puts its row back where it was.
TRIGGERS = [("Extension", {}), ("Move", {"to": DAY + 1}), ("Move", {"to": DAY}), ("Departure", {})]


class Bookings(SpaceLoad):
    name = "bookings"
    program = "audit/programs/Bookings.java"

    def prepare(self) -> None:
        super().prepare()
        self.grow()

    def grow(self) -> None:
        source = self.source().replace("long nights)", "long nights, long deposit)")
        source = source.replace("newDay, newNights)", "newDay, newNights, deposit)")
        self.caller.call("deploy", "PUT", f"{self.space}?source=Bookings.java", source, timeout=60)

    def steps(self) -> Steps:
        return [(self.roll_back_and_forward, 5)]

    def roll_back_and_forward(self) -> None:
        places = [{"room": next(self.ids), "day": DAY} for _ in TRIGGERS]
        bookings = [place | {"nights": 1, "deposit": random.randint(1, 999)} for place in places]
        self.write("booking.write", "Booking", bookings)
        path = f"{self.space}/rollback?keep_fields=true"
        self.caller.keyed("booking.rollback", "POST", path, timeout=60)
        for place, (kind, fields) in zip(places, TRIGGERS):
            self.write(f"booking.{kind.lower()}", kind, [place | fields])
        self.settle("booking.await")
        self.recorder.add("booking.parked", tasks=self.parked())
        self.grow()
        until(self.retry_parked, "the end of the parked tasks")

    def retry_parked(self) -> bool:
        self.caller.call("booking.retry", "POST", f"{self.space}/parked/all/retry", timeout=30)
        self.settle("booking.await")
        return not self.parked()

    def parked(self) -> list[dict]:
        return self.caller.call("booking.list", "GET", f"{self.space}/parked")["got"]["tasks"]

    def finish(self) -> None:
        self.scan("booking.rows", "Booking")
        self.scan("booking.invoices", "Invoice")
