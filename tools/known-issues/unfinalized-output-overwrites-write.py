#!/usr/bin/env python3
# During a run, a completion's output goes to a last-wins bag at another partition, and its client
# then writes a newer value. The node was upgraded from 0.5.0, whose bin folder is $OLD.
# CONTROL=1 finalizes the upgrade first.

import os
import subprocess
import time

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, deploy, judge, node, ok, read, write

RECORDS = """record Job(long key) {} record Status(long key, String text) {}
record Work(long key) {} record Sum(long key, long x) {}"""
RULES = """rules.inRuns();
var keys = rules.ranged(2);
rules.bag(Job.class, keys, Job::key);
rules.bag(Status.class, keys, Status::key).merge((waiting, arrived) -> arrived);
var sums = rules.table(Sum.class, keys, Sum::key);
rules.rule("work", rules.bag(Work.class, keys, Work::key)).with(sums.slot()).fire((it, sum, _) -> {
  long x = 1;
  for (int i = 0; i < 500_000; i++) x = x * 31 + (x >>> 7) + i;
  sum.set(new Sum(it.key(), x));
});"""


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    node()
    if CONTROL:
        subprocess.run([f"{BIN}/blackboard", "cluster", "finalize"], env=ENV, check=True)
    deploy("s", RECORDS, RULES, 2)
    write("s", "Job", [{"key": 0}] * 5)
    for _ in range(5):
        (lease,) = ok("POST", "s/tuples/Job/lease?key=0")["leases"]
        write("s", "Work", [{"key": 1}] * 700)
        time.sleep(0.05)
        ok("POST", f"s/leases/{lease}/complete", {"Status": [{"key": 1, "text": "first"}]})
        write("s", "Status", [{"key": 1, "text": "second"}])
        assert ok("POST", "s/await?wait_ms=60000")["finished"]
        (status,) = read("s", "Status")
        print(status)
        if status["text"] != "second":
            return True
    return False


judge(main)
