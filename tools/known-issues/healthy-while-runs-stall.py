#!/usr/bin/env python3
# A paused rule holds up a run. Status should not say both `stalled` and `healthy`.
# CONTROL=1 does not pause the rule.

import time

from harness.one_node import CONTROL, deploy, judge, node, ok, write

RULES = 'rules.inRuns(); rules.rule("work", rules.bag(Job.class, ids, Job::id)).fire((_, _) -> {});'


def main() -> bool:
    node()
    deploy("s", "record Job(long id) {}", RULES, 2)
    if not CONTROL:
        ok("POST", "s/rules/work/pause")
    write("s", "Job", [{"id": 1}])
    for _ in range(20):
        time.sleep(1)
        status = ok("GET", "/v1/cluster")
        if status["stalled"]:
            print(status)
            return status["healthy"]
    assert CONTROL, "the run did not stall"
    return False


judge(main)
