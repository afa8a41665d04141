#!/usr/bin/env python3
# A group's offset is set too high, and `kafka in` starts there, but gets no record. Passes if it
# reads the skipped ones once the offset is corrected. CONTROL=1 corrects it before the first start.

from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, blackboard, connector, deploy_orders, now, order
from harness.topics import until, within


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    kafka.ask("create", "orders", 1)
    kafka.send("orders", [Record(0, now(), 0, order(0, 0))])
    first = connector("in", "orders")
    until("the group has read", lambda: kafka.has_read(1, "orders"))
    first.terminate()
    first.wait(60)
    Path("orders.log").unlink()
    kafka.send("orders", [Record(0, now(), key, order(key, 0)) for key in range(1, 10)])
    kafka.ask("set-offset", "orders", 10)
    if not CONTROL:
        reader = connector("in", "orders")
        until("the reader works", lambda: "Working" in Path("orders.log").read_text())
        assert not within(5, lambda: reader.poll() is not None)
        reader.terminate()
        reader.wait(60)
    kafka.ask("set-offset", "orders", 5)
    kafka.send("orders", [Record(0, now(), 10, order(10, 0))])
    connector("in", "orders")
    until("the reader catches up", lambda: kafka.has_read(11, "orders"))
    count = int(blackboard("count", "Order"))
    say(count, "of 7 records were read;", Path("orders.log").read_text())
    assert count in (2, 7)
    return count == 2


judge(main)
