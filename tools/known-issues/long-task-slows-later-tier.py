#!/usr/bin/env python3
# The first tier runs long tasks, and the second is idle. Passes if most writes to the second take
# under a quarter of such a task's time. CONTROL=1 writes once the tasks have ended.

import statistics
import time
from typing import Callable

from harness.one_node import CONTROL, judge, node, ok, parked, write

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record Work(long id) {} record Result(long id) {} record Second(long id) {}
  public void define(Rules rules) {
    var tiers = rules.inTiers(1, 1);
    var ids = rules.hashed(Long.class);
    var results = rules.bag(Result.class, ids, Result::id);
    rules.table(Second.class, tiers.in(1, ids), Second::id);
    rules.rule("work", rules.bag(Work.class, ids, Work::id)).fire((it, out) -> {
      long x = it.id();
      for (int i = 0; i < 300_000_000; i++) x = x * 31 + (x >>> 7) + i;
      out.emit(results, new Result(x));
    });
  }
}"""


def seconds_of(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return time.monotonic() - began


def finish() -> None:
    assert ok("POST", "s/await?wait_ms=60000")["finished"]


def main() -> bool:
    node()
    ok("PUT", "s?source=P.java&partitions=2", SOURCE)
    write("s", "Second", [{"id": 0}])
    task = min(seconds_of(lambda: (write("s", "Work", [{"id": 0}]), finish())) for _ in range(3))
    assert not parked("s")
    write("s", "Work", [{"id": it} for it in range(30)])
    if CONTROL:
        finish()
    writes = [seconds_of(lambda: write("s", "Second", [{"id": it}])) for it in range(3)]
    print("a task takes", task, "s, and the writes took", writes)
    return statistics.median(writes) > task / 4


judge(main)
