"""A space, a topic and a group of one name, for a mishap that touches no other."""

import json
import signal
from collections.abc import Iterable
from typing import Any

from rig import CLIENT_SETTINGS, Process, Rig, require, until

PROGRAM = """
import blackboard.api.*;

public class Orders implements Program {
  record Order(long key, long number%(more)s) {}
  record Offer(long key, long number%(more)s) {}
  record Bill(long key, long cents) {}
  record Load(long kilos%(more)s) {}
  record Van(long key, Load load) {}
  record Pair(java.util.Set<Long> ends) {}
  record Paper(long key, String text) {}
  record Trip(long from, long to) {}

  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    rules.bag(Order.class, keys, Order::key);
    rules.bag(Bill.class, keys, Bill::key).refuseWrites(it -> it.cents() < 0, "no refunds");
    rules.table(Offer.class, keys, Offer::key);
    rules.table(Van.class, keys, Van::key);
    rules.rule("shred", rules.bag(Paper.class, keys, Paper::key)).fire((paper, out) -> {});
    var pairs = rules.hashed(Pair.class);
    rules.bag(Trip.class, pairs, it -> new Pair(java.util.Set.of(it.from(), it.to())));
  }
}
"""


class Orders:
    def __init__(self, rig: Rig, name: str, partitions: int = 1) -> None:
        """With no partitions, there is no topic yet."""
        self.rig = rig
        self.name = name
        self.folder = rig.folder / name
        self.folder.mkdir()
        self.numbered = 0
        self.started = 0
        self.deploy()
        if partitions:
            self.admin("create", partitions)

    def deploy(self, more_fields: str = "") -> None:
        program = self.folder / "Orders.java"
        first = [] if program.exists() else ["--partitions", 2]
        program.write_text(PROGRAM % {"more": more_fields})
        self.blackboard("deploy", *first, program)

    def blackboard(self, *arguments: Any) -> str:
        return self.rig.blackboard(*arguments, "--space", self.name)

    def admin(self, verb: str, number: int = 0, *words: str) -> None:
        self.rig.admin(verb, self.name, number, *words)

    def reset(self, offset: int) -> None:
        self.admin("reset-group", offset, self.name)

    def remake_topic(self) -> None:
        self.admin("delete")
        self.admin("create", 1)

    def produce(self, tuples: Iterable[dict[str, Any]]) -> None:
        self.rig.produce(self.name, (f"{it['key']}\t{json.dumps(it)}" for it in tuples))

    def order(self, count: int) -> None:
        numbers = range(self.numbered, self.numbered + count)
        self.numbered += count
        self.produce({"key": it % 10, "number": it} for it in numbers)

    def connector(
        self,
        direction: str = "in",
        kind: str = "Order",
        *flags: str,
        settings: str = "",
        **environment: str,
    ) -> Process:
        self.started += 1
        file = self.folder / f"{self.started}.properties"
        file.write_text(CLIENT_SETTINGS + settings)
        usual = {"--space": self.name, "--topic": self.name, "--group": self.name}
        usual |= {"--kafka": self.rig.kafka[1], "--kafka-config": str(file), "--type": kind}
        words = [word for pair in usual.items() if pair[0] not in flags for word in pair]
        command = [self.rig.home / "blackboard", "kafka", direction, "--cluster", self.rig.cluster]
        return self.rig.spawn(
            f"{self.name}-{self.started}", *command, *words, *flags, **environment
        )

    def count(self, kind: str = "Order", *filters: str) -> int:
        return int(self.blackboard("count", kind, *filters))

    def await_count(self, reader: Process, count: int, *what: str) -> None:
        until(f"{count} are stored", lambda: reader.require_alive() or self.count(*what) >= count)

    def read_until(self, count: int) -> Process:
        reader = self.connector()
        self.await_count(reader, count)
        reader.stop(signal.SIGTERM)
        require(self.count() == count, "records were doubled")
        return reader
