#!/usr/bin/env python3
# While a bag's `kafka in` is down, a transaction is aborted, and compaction deletes its record.
# Passes if the reader then goes on, as no committed record is gone. CONTROL=1 does not compact.

import time
from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, blackboard, connector, deploy_orders, now, order, until

COMPACTED = ["cleanup.policy=compact", "segment.ms=500", "min.cleanable.dirty.ratio=0"]


def holds_aborted_record() -> bool:
    try:
        return any(b"aborted" in it.read_bytes() for it in Path("broker/orders-0").glob("*.log"))
    except FileNotFoundError:
        return True


def main() -> bool:
    kafka = Kafka()
    deploy_orders()
    kafka.ask("create", "orders", 1, *([] if CONTROL else COMPACTED))
    kafka.send("orders", [Record(0, now(), 0, order(0, 0))])
    reader = connector("in", "orders")
    until("the first record is read", lambda: kafka.has_read(1, "orders"))
    reader.terminate()
    reader.wait(60)
    kafka.send("orders", [Record(0, now(), "aborted", order(-1, 0))], "abort")
    for key in range(1, 4):
        time.sleep(1)
        kafka.send("orders", [Record(0, now(), key, order(key, 0))])
    until("the topic is compacted", lambda: CONTROL or not holds_aborted_record())
    reader = connector("in", "orders")
    until("it ends or catches up", lambda: reader.poll() is not None or kafka.has_read(6, "orders"))
    said = Path("orders.log").read_text()
    say("exit", reader.poll(), said)
    if reader.poll() is None:
        assert int(blackboard("count", "Order")) == 4
        return False
    assert "--to-current" in said
    return True


judge(main)
