"""A Java client starts one waiting take after another, until it is killed."""

import random
import time

from loads.silent import SILENT_SECONDS, Silent
from loads.space import Steps
from record import now


class Leavers(Silent):
    name = "leavers"

    def steps(self) -> Steps:
        return [(self.leave, 2)]

    def leave(self) -> None:
        """The first ticket shows that the client takes. All the others must outlive it."""
        self.start_taker()
        try:
            print(desk := next(self.ids), file=self.taker.stdin, flush=True)
            self.issue(desk)
            took = bool(self.taker.stdout.readline())
            desks = [next(self.ids) for _ in range(random.randint(10, 80))]
            for desk in desks:
                time.sleep(0.1)
                print(desk, file=self.taker.stdin, flush=True)
            time.sleep(random.uniform(0, 0.01))
        finally:
            self.finish()
        begin = now()
        time.sleep(SILENT_SECONDS)
        due = [{"desk": desk, "id": next(self.ids)} for desk in desks]
        self.write("ticket.write", "Ticket", due)
        time.sleep(SILENT_SECONDS)
        taken = []
        while more := self.take("Ticket/take?max_tuples=100"):
            taken += more
        self.recorder.add("leaver.round", begin=begin, end=begin, took=took, due=due, taken=taken)
