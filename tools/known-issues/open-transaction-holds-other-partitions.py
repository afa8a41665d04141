#!/usr/bin/env python3
# One partition of a topic has an open transaction when a new group starts. Passes if `kafka in`
# stores the other partition's record within 20 s. CONTROL=1 aborts the transaction first.

from pathlib import Path

from harness.maps import CONTROL, judge
from harness.topics import Kafka, Record, blackboard, connector, deploy_orders, now, order
from harness.topics import until, within


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    kafka.ask("create", "orders", 2)
    reader = connector("in", "orders")
    until("it works", lambda: "Working" in Path("orders.log").read_text())
    kafka.send("orders", [Record(0, now(), 0, order(0, 0))], "abort" if CONTROL else "open")
    kafka.send("orders", [Record(1, now(), 1, order(1, 0))])
    has_moved = within(20, lambda: int(blackboard("count", "Order")) == 1)
    assert reader.poll() is None
    return not has_moved


judge(main)
