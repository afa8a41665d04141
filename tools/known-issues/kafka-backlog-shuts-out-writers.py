#!/usr/bin/env python3
# `kafka in` reads a backlog faster than a rule works it off, and an HTTP caller writes one trigger
# each half second. Passes if those are saved promptly. CONTROL=1 starts no reader.

import time
from pathlib import Path

from harness.maps import CONTROL, PORT, call, judge, say
from harness.topics import Kafka, Record, blackboard, connector, now, order, until


PROGRAM = """import blackboard.api.*;
public class App implements Program {
  record Order(long id, long seq) {}
  record Sum(long id, long value) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class);
    r.rule("work", r.bag(Order.class, ids, Order::id))
        .with(r.table(Sum.class, ids, Sum::id).slot())
        .fire((order, sum, out) -> {
          long x = order.id() + 1;
          for (int i = 0; i < 100_000; i++) { x ^= x << 13; x ^= x >>> 7; x ^= x << 17; }
          sum.set(new Sum(order.id(), x));
        });
  }
}"""
RECORDS, AT_ONCE = 1_000_000, 100_000


def main() -> bool:
    kafka = Kafka(node_options=("--http", f"127.0.0.1:{PORT + 40}"))
    Path("App.java").write_text(PROGRAM)
    blackboard("deploy", "--partitions", 2, "App.java")
    kafka.ask("create", "orders", 1)
    for _ in range(RECORDS // AT_ONCE):
        kafka.send("orders", (Record(0, now(), it, order(it, 0)) for it in range(AT_ONCE)))
    if not CONTROL:
        connector("in", "orders")
        until("it reads", lambda: "Working on" in Path("orders.log").read_text())
    time.sleep(8)
    end, replies = time.time() + 40, []
    while time.time() < end:
        began = time.time()
        status = call("/v1/spaces/s/tuples/Order", [{"id": len(replies), "seq": 0}])[0]
        replies.append((status, round(time.time() - began, 1)))
        time.sleep(0.5)
    say(replies)
    assert not kafka.has_read(RECORDS, "orders"), "the backlog ended too soon"
    return any(status != 200 for status, _ in replies) or sum(
        took for _, took in replies
    ) > 1.5 * len(replies)


judge(main)
