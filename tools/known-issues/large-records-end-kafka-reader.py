#!/usr/bin/env python3
# Each of a topic's 200 partitions has a record of 900 kB, and `kafka in` has 96 MB of heap. Passes
# if it reads them all. CONTROL=1 puts the same records in two partitions.

from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, connector, deploy_orders, now, order, until

COUNT = 200
PARTITIONS = 2 if CONTROL else COUNT
PADDING = " " * 900_000


def lacks_heap() -> bool:
    said = Path("orders.log").read_text()
    return "OutOfMemoryError" in said or "out of memory" in said


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    kafka.ask("create", "orders", PARTITIONS)
    records = [
        Record(key % PARTITIONS, now(), key, order(key, 0) + PADDING) for key in range(COUNT)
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
