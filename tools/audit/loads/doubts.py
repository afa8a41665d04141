"""Takes without an idempotency key, and an operator who settles what they leave in doubt."""

import time

from checks.verdict import ids
from loads.space import SpaceLoad, Steps

# A taker that hangs up just as its reply arrives loses the tuple, so these outwait any fault.
PATIENCE_SECONDS = 240
# A silent taker's tuple is listed after 3 to 4 s.
LISTED_SECONDS = 5


class Doubts(SpaceLoad):
    name = "doubts"
    program = "audit/programs/Letters.java"

    def prepare(self) -> None:
        super().prepare()
        self.received = set()

    def steps(self) -> Steps:
        return [(self.send, 0.2)] + [(self.take, 0.02)] * 4

    def send(self) -> None:
        self.write("letter.send", "Letter", [{"id": next(self.ids)} for _ in range(10)])

    def take(self) -> None:
        path = f"{self.space}/tuples/Letter/take?wait_ms=500"
        take = self.caller.once("letter.take", "POST", path, timeout=PATIENCE_SECONDS)
        if take["status"] == 200:
            self.received.update(ids(take["got"]["tuples"]))

    def in_doubt(self, op: str) -> list[dict]:
        return self.caller.call(op, "GET", f"{self.space}/in-doubt?max_tuples=10000")["got"][
            "tuples"
        ]

    def finish(self) -> None:
        time.sleep(LISTED_SECONDS)
        for doubt in self.in_doubt("letter.doubts"):
            verb = "discard" if doubt["tuple"]["id"] in self.received else "return"
            self.caller.call("letter.settle", "POST", f"{self.space}/in-doubt/{doubt['id']}/{verb}")
        self.in_doubt("letter.unsettled")
        self.scan("letter.left", "Letter")
