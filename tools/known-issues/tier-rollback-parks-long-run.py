#!/usr/bin/env python3
# A space is rolled back from tiers while a paused rule holds a run open. Under the older program,
# that rule emits to an earlier tier. It must not be parked. CONTROL=1 lets the run end first.

import time

from harness.one_node import CONTROL, deploy, judge, node, ok, parked, read, write

RECORDS = "record Job(long key) {} record Done(long key) {} record Unsorted(long key) {}"
BODY = """rules.inRuns();
var keys = rules.ranged(2);
var unsorted = rules.table(Unsorted.class, keys, Unsorted::key);
var done = rules.bag(Done.class, keys, Done::key);
rules.rule("work", rules.bag(Job.class, keys, Job::key))
    .fire((job, out) -> out.emit(done, new Done(%d)));"""


def main() -> bool:
    node()
    deploy("s", RECORDS, BODY % 0, 2)
    deploy("s", RECORDS, BODY % 1 + "rules.inTiersInPlace(unsorted, 1, 1);")
    for _ in range(3):  # The first runs under tiers are still joint.
        write("s", "Job", [{"key": 1}])
        ok("POST", "s/await")
    ok("POST", "s/rules/work/pause")
    write("s", "Job", [{"key": 1}])
    time.sleep(2)
    steps = ["rollback", "rules/work/resume"]
    for step in reversed(steps) if CONTROL else steps:
        ok("POST", f"s/{step}")
    ok("POST", "s/await")
    if tasks := parked("s"):
        print(tasks)
        assert "tier" in str(tasks)
        return True
    assert len(read("s", "Done")) == 4
    return False


judge(main)
