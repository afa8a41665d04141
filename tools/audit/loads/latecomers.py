"""Changes without a key that one server fails, and that their client overwrites at any other."""

from functools import partial

from loads.space import PARTITIONS, SpaceLoad, Steps

# A server answers within this, if only with a 503, unless it is paused.
PATIENCE_SECONDS = 30


class Latecomers(SpaceLoad):
    name = "latecomers"
    program = "audit/programs/Dials.java"

    def steps(self) -> Steps:
        tries = self.try_write, self.try_removal
        return [(partial(step, server), 0.2) for server in self.options.http for step in tries]

    def try_write(self, server: str) -> None:
        dials = [next(self.ids) for _ in range(PARTITIONS)]
        self.attempt(server, "POST", "", [{"id": dial, "value": 1} for dial in dials], dials)

    def try_removal(self, server: str) -> None:
        dial = next(self.ids)
        self.attempt(server, "DELETE", f"?id={dial}", None, [dial])

    def attempt(
        self, server: str, method: str, query: str, rows: list[dict] | None, dials: list[int]
    ) -> None:
        path = f"{self.space}/tuples/Dial{query}"
        tried = self.caller.once("late.try", method, path, rows, server, timeout=PATIENCE_SECONDS)
        if tried["status"] in (429, 503):
            self.write("late.overwrite", "Dial", [{"id": dial, "value": 2} for dial in dials])

    def finish(self) -> None:
        self.scan("late.dials", "Dial")
