#!/usr/bin/env python3
# Three nodes of 256 MB share two cores and 3,000 partitions, which is within the limit. Passes if a
# write of 50,000 jobs is confirmed. It can pass by chance. CONTROL=1 has 30 partitions.

import os
import time
from pathlib import Path

from harness.small_heaps import CONTROL, call, dead, end, healthy, run, short, start, until

SOURCE = """import blackboard.api.*;
public class P implements Program {
  record Job(long id, int hops) {}
  public void define(Rules r) {
    var jobs = r.bag(Job.class, r.hashed(Long.class), Job::id);
    r.rule("hop", jobs).when(it -> it.hops() > 0)
        .fire((it, out) -> out.emit(jobs, new Job(it.id() * 31 + 7, it.hops() - 1)));
  }
}"""

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
for n in range(3):
    start(n, 256)
    until(60, lambda: call(n, "GET", "/ready")[0] == 200) or end(2, "a node did not start")
until(60, healthy) or end(2, "the cluster did not form")
Path("P.java").write_text(SOURCE)
words = ["deploy", "--space", "s", "--partitions", "30" if CONTROL else "3000", "P.java"]
# Making so many partitions can outlast the command's patience.
until(240, lambda: run("blackboard", *words)[0] == 0) or end(2, "the deploy failed")
until(120, healthy) or end(2, "not healthy after the deploy")
time.sleep(15)
jobs = [{"id": it, "hops": 5} for it in range(50_000)]
status, reply = call(0, "POST", "/v1/spaces/s/tuples/Job", jobs, timeout=120)
dead() and end(2, "a node has ended")
end(0 if status == 200 else 1 if "outcome_unknown" in str(reply) else 2, status, short(reply))
