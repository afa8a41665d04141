#!/usr/bin/env python3
# Each of a topic's 200 partitions has a compressed tuple of 900 kB, and `kafka in` has 96 MB of
# heap. Passes if it reads them all. CONTROL=1 puts the same records in two partitions.

import json
from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, blackboard, connector, now, until

COUNT = 200
PARTITIONS = 2 if CONTROL else COUNT
TEXT = "x" * 900_000
PROGRAM = """import blackboard.api.*;
public class Orders implements Program {
  record Order(long id, String text) {}
  public void define(Rules r) {
    r.rule("shred", r.bag(Order.class, r.hashed(Long.class), Order::id)).fire((it, out) -> {});
  }
}"""


def lacks_heap() -> bool:
    said = Path("orders.log").read_text()
    return "OutOfMemoryError" in said or "out of memory" in said


def main() -> bool:
    kafka = Kafka()
    Path("Orders.java").write_text(PROGRAM)
    blackboard("deploy", "Orders.java")
    kafka.ask("create", "orders", PARTITIONS, "compression.type=zstd")
    records = [
        Record(key % PARTITIONS, now(), key, json.dumps({"id": key, "text": TEXT}))
        for key in range(COUNT)
    ]
    for first in range(0, COUNT, 20):
        kafka.send("orders", records[first : first + 20])
    reader = connector("in", "orders", mb=96)
    until(
        "it ends or catches up",
        lambda: lacks_heap() or reader.poll() is not None or kafka.has_read(COUNT, "orders"),
    )
    say("exit", reader.poll(), Path("orders.log").read_text()[:600])
    assert lacks_heap() or reader.poll() is None
    return lacks_heap()


judge(main)
