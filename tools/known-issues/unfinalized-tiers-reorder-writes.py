#!/usr/bin/env python3
# While the first tier is busy, a client writes to it and then to the second, on a node that was
# upgraded from 0.5.0, whose bin folder is $OLD. CONTROL=1 finalizes the upgrade first.

import os
import subprocess
import time

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, judge, node, ok, write

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record First(long id) {} record Second(long id) {} record Work(long id, long left) {}
  public void define(Rules rules) {
    var tiers = rules.inTiers(1, 1);
    var ids = rules.hashed(Long.class);
    rules.table(First.class, ids, First::id);
    rules.table(Second.class, tiers.in(1, ids), Second::id);
    var work = rules.bag(Work.class, ids, Work::id);
    rules.rule("work", work).fire((it, out) -> {
      if (it.left() > 0) out.emit(work, new Work(it.id() + 1, it.left() - 1));
    });
  }
}"""


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    node()
    if CONTROL:
        subprocess.run([f"{BIN}/blackboard", "cluster", "finalize"], env=ENV, check=True)
    ok("PUT", "s?source=P.java&partitions=4", SOURCE)
    for _ in range(5):
        write("s", "Work", [{"id": 0, "left": 1000}])
        time.sleep(0.1)
        first = write("s", "First", [{"id": 1}])["version"]
        second = write("s", "Second", [{"id": 1}])["version"]
        print("the first write is in run", first, "and the second in run", second)
        if second < first:
            return True
        assert ok("POST", "s/await?wait_ms=60000")["finished"]
    return False


judge(main)
