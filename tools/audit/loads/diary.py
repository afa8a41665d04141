"""A bank is followed into a folder, by a follower that is killed now and then.

A standby reads that folder throughout, and is promoted at the end. The bank is protected.
"""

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

COPY, STANDBY = "audit-diary-copy", "audit-diary-standby"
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
        self.drop(f"/v1/spaces/{STANDBY}")
        self.standby = None
        self.command("protect", "audit-diary")

    def steps(self):
        return [
            (self.transfer, 0.1),
            (self.kill_follower, 20),
            (self.stand_by, 2),
            (self.try_drop, 2),
        ]

    def command(self, verb, space):
        commands.output("blackboard", verb, "--cluster", self.options.cluster, "--space", space)

    def try_drop(self):
        self.caller.once("diary.drop", "DELETE", self.space, answers=(400,))

    def stand_by(self):
        """As a supervisor would, it starts the standby again if that has ended."""
        if not self.points or self.standby and self.standby.poll() is None:
            return
        path = self.options.record / "standby.log"
        if self.standby:
            had_state = b'{"at"' in path.read_bytes()[self.logged_bytes :]
            self.recorder.add(
                "diary.standby_ended", exit=self.standby.returncode, end=now(), had_state=had_state
            )
        where = "--cluster", self.options.cluster, "--space", STANDBY
        line = commands.line("blackboard", "restore", *where, "--follow", self.target)
        with open(path, "a") as log:
            self.logged_bytes = log.tell()
            self.standby = subprocess.Popen(line, stdout=log, stderr=log)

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
        self.command("unprotect", "audit-diary")
        self.command("promote", STANDBY)
        self.standby.wait(60)
        self.note_state("diary.promoted", STANDBY, self.points[-2], now())
        for number in random.sample(
            range(1, len(self.points)), min(RESTORES, len(self.points) - 1)
        ):
            self.restore(self.points[number - 1], self.points[number] + 0.0005)
        self.restore(self.points[-2], self.points[-1] + 1)
        shutil.rmtree(self.target)

    def restore(self, covered, at):
        self.drop(f"/v1/spaces/{COPY}")
        where = "--cluster", self.options.cluster, "--space", COPY, "--partitions", 3
        instant = datetime.fromtimestamp(at, timezone.utc).isoformat()
        commands.output("blackboard", "restore", *where, self.target, "--at", instant)
        self.note_state("diary.restored", COPY, covered, at)

    def note_state(self, op, name, covered, at):
        self.settle("diary.await", copy := f"/v1/spaces/{name}")
        found = {
            kind: self.scan("diary.scan", kind, space=copy)["tuples"]
            for kind in ("Account", "Receipt")
        }
        self.recorder.add(op, covered=covered, at=at, **found)
