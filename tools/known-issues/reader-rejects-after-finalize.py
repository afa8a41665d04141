#!/usr/bin/env python3
# `kafka in` idles through `cluster finalize`. 45 s later come records that skip an added field.
# Passes if they are saved, and not set aside. CONTROL=1 finalizes before the reader starts.

import json
import os
import time
from pathlib import Path

from harness import maps
from harness.maps import CONTROL, PORT, judge, node, say, start, started
from harness.topics import SPACE, Kafka, Record, blackboard, connector, listens, now, until

PROGRAM = """import blackboard.api.*;
public class Orders implements Program {
  record Order(long id%s) {}
  public void define(Rules r) { r.table(Order.class, r.hashed(Long.class), Order::id); }
}"""


def finalize() -> None:
    assert start(None, "blackboard", "cluster", "finalize", *SPACE[:2]).wait() == 0


def main() -> bool:
    new, maps.BIN = maps.BIN, os.environ["OLD"]
    kafka = Kafka()
    for added in "", ", long price, long count":
        Path("Orders.java").write_text(PROGRAM % added)
        blackboard("deploy", "Orders.java")
    started[0].terminate()
    started[0].wait()
    maps.BIN = new
    node()
    until("the node listens", lambda: listens(PORT))
    if CONTROL:
        finalize()
    kafka.ask("create", "t", 1)
    connector("in", "t")
    kafka.send("t", [Record(0, now(), 0, json.dumps(dict(id=0, price=1, count=1)))])
    until("the first record is read", lambda: kafka.has_read(1, "t"))
    if not CONTROL:
        finalize()
    time.sleep(45)
    kafka.send("t", [Record(0, now(), i, json.dumps(dict(id=i, count=1))) for i in range(1, 20)])
    until("all are read", lambda: kafka.has_read(20, "t"))
    count = int(blackboard("count", "Order"))
    say(count, "of 20 are saved", Path("t.log").read_text()[-300:])
    return count != 20


judge(main)
