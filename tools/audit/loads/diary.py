"""A bank is followed into a folder, by a follower that is killed now and then."""

import json
import random
import shutil
import subprocess
import threading
from datetime import datetime, timezone

import commands
from loads.bank import ACCOUNTS, OPENING_BALANCE, Bank
from loads.space import SpaceLoad, until
from record import now

COPY = "audit-diary-copy"
RESTORES = 3


class Diary(SpaceLoad):
    name = "diary"
    program = Bank.program
    draw = Bank.draw

    def prepare(self):
        super().prepare()
        accounts = [{"id": n, "balance": OPENING_BALANCE, "step": 0} for n in range(ACCOUNTS)]
        self.write("diary.open", "Account", accounts)
        self.target = self.options.record / "diary.target"
        self.points = []
        self.follow()

    def steps(self):
        return [(self.transfer, 0.1), (self.kill_follower, 20)]

    def transfer(self):
        self.write("diary.transfer", "Transfer", [self.draw()])

    def follow(self):
        where = "--cluster", self.options.cluster, "--space", "audit-diary"
        line = commands.line("blackboard", "backup", *where, "--follow", self.target)
        with open(self.options.record / "diary.log", "a") as log:
            self.follower = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=log, text=True)
        threading.Thread(target=self.note_points, args=[self.follower], daemon=True).start()

    def note_points(self, follower):
        for line in follower.stdout:
            self.points.append(datetime.fromisoformat(json.loads(line)["at"]).timestamp())

    def stop_follower(self):
        self.follower.kill()
        self.recorder.add("diary.follower", exit=self.follower.wait())

    def kill_follower(self):
        self.stop_follower()
        self.follow()

    def finish(self):
        """The version of a point was asked for after the time of the point before it."""
        self.kill_follower()
        for _ in range(2):
            self.transfer()
            saved = now()
            until(lambda: self.points and self.points[-1] > saved, "a new point")
        self.stop_follower()
        for number in random.sample(
            range(1, len(self.points)), min(RESTORES, len(self.points) - 1)
        ):
            self.restore(self.points[number - 1], self.points[number] + 0.0005)
        self.restore(self.points[-2], now())
        shutil.rmtree(self.target)

    def restore(self, covered, at):
        self.drop(copy := f"/v1/spaces/{COPY}")
        where = "--cluster", self.options.cluster, "--space", COPY, "--partitions", 3
        instant = datetime.fromtimestamp(at, timezone.utc).isoformat()
        commands.output("blackboard", "restore", *where, self.target, "--at", instant)
        self.settle("diary.await", copy)
        found = {
            kind: self.scan("diary.scan", kind, space=copy)["tuples"]
            for kind in ("Account", "Receipt")
        }
        self.recorder.add("diary.restored", covered=covered, at=at, **found)
