#!/usr/bin/env python3
# One record of a topic is a tuple that refuseWrites forbids. Passes if `kafka in` sets it aside and
# goes on. CONTROL=1 makes it one that the constructor refuses.

from pathlib import Path

from harness.maps import CONTROL, judge, say
from harness.topics import Kafka, Record, blackboard, connector, now, order, until


PROGRAM = """import blackboard.api.*;
public class App implements Program {
  record Order(long id, long seq) {
    Order { if (seq == 0) throw new IllegalArgumentException("no number"); }
  }
  public void define(Rules r) {
    r.bag(Order.class, r.hashed(Long.class), Order::id).refuseWrites(it -> it.seq() < 0, "ours");
  }
}"""


def main() -> bool:
    kafka = Kafka()
    Path("App.java").write_text(PROGRAM)
    blackboard("deploy", "App.java")
    kafka.ask("create", "orders", 1)
    numbers = [1] * 10 + [0 if CONTROL else -1] + [1] * 10
    kafka.send("orders", [Record(0, now(), i, order(i, seq)) for i, seq in enumerate(numbers)])
    reader = connector("in", "orders")
    until(
        "it ends or has read all", lambda: reader.poll() is not None or kafka.has_read(21, "orders")
    )
    say("exit", reader.poll(), Path("orders.log").read_text())
    return int(blackboard("count", "Order")) != 20


judge(main)
