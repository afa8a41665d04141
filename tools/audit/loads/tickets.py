"""Takes in a space with runs: right after a write, and by callers that hang up in a long run."""

import random
import threading
import time

from loads.space import SpaceLoad
from record import now

LEAVERS = 3


class Tickets(SpaceLoad):
    name = "tickets"
    program = "audit/programs/Tickets.java"

    def steps(self):
        self.pausing = threading.Lock()
        return [(self.reprice, 0.3), (self.serve, 0.2), (self.hang_up, 5), (self.mend, 2)]

    def take(self, query):
        path = f"{self.space}/tuples/{query}"
        return self.caller.keyed("ticket.take", "POST", path, timeout=10)["got"]["tuples"]

    def reprice(self):
        key, removed = random.randrange(9), random.random() < 0.3
        for _ in range(2):
            self.write("ticket.write", "Price", [price := {"id": key, "value": next(self.ids)}])
        if removed:
            self.caller.keyed("ticket.remove", "DELETE", f"{self.space}/tuples/Price?id={key}")
        taken = self.take(f"Price/take?id={key}")
        self.recorder.add("ticket.round", due=[] if removed else [price], taken=taken)

    def request(self, count):
        desk = next(self.ids)
        requests = [{"desk": desk, "id": next(self.ids)} for _ in range(count)]
        self.write("ticket.write", "Request", requests)
        return requests, f"Ticket/take?desk={desk}"

    def serve(self):
        due, query = self.request(2)
        self.recorder.add("ticket.round", due=due, taken=self.take(f"{query}&max_tuples=9"))

    def hang_up(self):
        """A paused rule keeps the run open until the takers have gone."""
        with self.pausing:
            self.caller.call("pause", "POST", f"{self.space}/rules/issue/pause", timeout=20)
            due, query = self.request(LEAVERS)
            begin, path, taken = now(), f"{self.space}/tuples/{query}&wait_ms=60000", []
            for _ in range(LEAVERS):
                left = self.caller.once("ticket.leave", "POST", path, timeout=0.2)
                taken += left["got"]["tuples"] if left["status"] == 200 else []
            time.sleep(1)
            end = now()
            self.finish()
        taken += self.take(f"{query}&max_tuples=9")
        self.recorder.add("ticket.left", begin=begin, end=end, due=due, taken=taken)

    def mend(self):
        """A pause that got no reply may have arrived late."""
        with self.pausing:
            self.finish()

    def finish(self):
        if self.caller.call("space", "GET", self.space)["got"]["paused_rules"]:
            self.caller.call("resume", "POST", f"{self.space}/rules/issue/resume", timeout=20)
