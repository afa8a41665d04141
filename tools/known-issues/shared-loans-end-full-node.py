#!/usr/bin/env python3
# flake8: noqa: E501
# Tasks at one partition, ten for each row, remove 300 rows of 200 kB at another. Its nodes must
# live. CONTROL=1: the triggers come 20 at a time.

import time

from harness.sized_nodes import CONTROL, call, cluster, dead, healthy, judge, ok

SOURCE = b"""import blackboard.api.*;
public class Log implements Program {
  public record Purge(long source, long id) {}
  public record Entry(long id, String text) {}
  public void define(Rules rules) {
    var ids = rules.ranged(6000);
    var entries = rules.table(Entry.class, ids, Entry::id);
    rules.rule("purge", rules.bag(Purge.class, ids, Purge::source)).with(entries.slot(Purge::id))
        .fire((purge, entry, out) -> entry.remove());
  }
}"""
S = "/v1/spaces/d"


def attempt() -> int:
    cluster(*["128m"] * 3)
    ok("PUT", S + "?partitions=2&source=Log.java", SOURCE)
    healthy()
    for first in range(3000, 3300, 2):
        ok("POST", S + "/tuples/Entry", [{"id": first + n, "text": "x" * 200000} for n in range(2)])
    step = 20 if CONTROL else 3000
    for first in range(3000, 6000, step):
        call(
            "POST",
            S + "/tuples/Purge",
            [{"source": 0, "id": 3000 + (first - 3000 + n) // 10} for n in range(step)],
        )
        status, reply = call("POST", S + "/await?wait_ms=20000")
    time.sleep(5)
    print(status, reply, "dead nodes:", dead())
    return 1 if dead() else 0 if reply.get("finished") else 2


judge(attempt)
