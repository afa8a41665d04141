"""`blackboard kafka in`, a rule and `blackboard kafka out`: each key must count 1, 2, 3..."""

import json
import random
import signal
from collections import Counter
from collections.abc import Callable

from rig import HERE, Process, Rig, require, say

KEYS = 2000


def connector(rig: Rig, name: str, direction: str, kind: str, topic: str, *more: str) -> Process:
    command = [rig.home / "blackboard", "kafka", direction, "--cluster", rig.cluster, *rig.kafka]
    return rig.spawn(name, *command, "--space", "echo", "--type", kind, "--topic", topic, *more)


class Events:
    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.sent: Counter[str] = Counter()
        self.bad: dict[str, str] = {}
        rig.blackboard("deploy", "--space", "echo", "--partitions", 6, HERE / "Echo.java")

    def connect(self, copies: int) -> None:
        self.rig.admin("create", "events,counted", 4)
        self.producer = self.rig.producer("events")
        self.connectors = [
            connector(self.rig, f"{ends[0]}-{copy}", *ends)
            for ends in (("in", "Event", "events"), ("out", "Counted", "counted"))
            for copy in range(copies)
        ]

    def faults(self) -> dict[str, Callable[[], None]]:
        return {"deploy": self.deploy}

    def deploy(self) -> None:
        program = self.rig.folder / "Echo.java"
        text = (HERE / "Echo.java").read_text()
        program.write_text(text.replace('"count"', f'"count {random.random()}"'))
        self.rig.blackboard("deploy", "--space", "echo", program)

    def feed(self, count: int) -> None:
        text, cause = random.choice(
            [('{"key":"a","number":"x%d"}', "field number"), ("{not JSON %d", "the JSON")]
        )
        self.bad[text % len(self.bad)] = cause
        lines = [self.record() for _ in range(count)]
        lines.insert(random.randrange(count), "bad\t" + next(reversed(self.bad)))
        self.producer.write(lines)

    def record(self) -> str:
        key = f"order {int(KEYS ** random.random())}"
        self.sent[key] += 1
        return f'{key}\t{{"key":"{key}","number":{self.sent[key]}}}'

    def observe(self) -> None:
        """The topic keeps all that there is to judge."""

    def check(self) -> None:
        self.producer.finish()
        self.check_topic()
        self.rig.require_set_aside("events", self.bad)
        for it in self.connectors:
            it.stop(signal.SIGTERM)
        left = self.rig.blackboard("count", "Counted", "--space", "echo")
        require(int(left) == 0, f"{left} tuples were sent, and are still in the bag")
        self.check_topic()
        say(f"events: {self.sent.total():,} records held, and {len(self.bad)} were set aside")

    def check_topic(self) -> None:
        got: Counter[str] = Counter()
        for key, text in self.rig.dump("counted", self.sent.total()):
            got[key] += 1
            if json.loads(text) != {"key": key, "number": got[key], "count": got[key]}:
                require(False, f"record {got[key]} of {key} is {text}")
        require(got == self.sent, f"{got.total()} of {self.sent.total()} records have come")
