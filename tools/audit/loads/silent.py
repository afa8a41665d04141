"""A Java client is stopped while its take waits, and keeps its connections open."""

import random
import signal
import time

import commands
from loads.tickets import Tickets
from record import now

# Twice the silence after which the manual says that a take gets nothing.
SILENT_SECONDS = 1


class Silent(Tickets):
    name = "silent"

    def source(self):
        return super().source().replace("rules.inRuns();", "")

    def steps(self):
        self.start_taker()
        return [(self.fall_silent, 1)]

    def start_taker(self) -> None:
        words = "audit/loads/JavaTaker.java", self.options.cluster, f"audit-{self.name}"
        self.taker = commands.java(*words, with_client=True)
        self.taker.stdout.readline()

    def fall_silent(self):
        """The first ticket must stay for another taker. Once it wakes, it must get the second."""
        desk, begin = next(self.ids), now()
        print(desk, file=self.taker.stdin, flush=True)
        time.sleep(random.uniform(0.1, 1))
        self.taker.send_signal(signal.SIGSTOP)
        time.sleep(SILENT_SECONDS)
        due, query = [self.issue(desk)], f"Ticket/take?desk={desk}&max_tuples=9"
        self.settle("silent.await")
        taken, end = self.take(query), now()
        self.taker.send_signal(signal.SIGCONT)
        due.append(self.issue(desk))
        woke = {"desk": desk, "id": int(self.taker.stdout.readline())}
        self.settle("silent.await")
        got = {"taken": taken, "woke": woke, "rest": self.take(query)}
        self.recorder.add("silent.round", space=self.name, begin=begin, end=end, due=due, **got)

    def issue(self, desk):
        self.write("ticket.write", "Request", [request := {"desk": desk, "id": next(self.ids)}])
        return request

    def finish(self):
        self.taker.kill()
        self.taker.wait()


class SilentInRuns(Silent):
    name = "silent-in-runs"

    def source(self):
        return Tickets.source(self)
