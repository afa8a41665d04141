#!/usr/bin/env python3
# One tuple is more as JSON than its node can hold. A take with an idempotency key should be
# refused, and leave it there. CONTROL=1 leaves the key out.

from harness.one_node import CONTROL, ENV, call, deploy, judge, node, ok, write

NAME = "A" * 400
RECORDS = "enum State { %s } record Job(long id) {} record Report(long id, List<State> states) {}"
RULES = """var reports = rules.bag(Report.class, ids, Report::id);
rules.rule("report", rules.bag(Job.class, ids, Job::id)).fire((job, out) ->
    out.emit(reports, new Report(job.id(), Collections.nCopies(300000, State.%s))));"""


def main() -> bool:
    ENV["BLACKBOARD_JAVA_OPTS"] = "-Xmx128m -XX:TieredStopAtLevel=1"
    node()
    deploy("s", RECORDS % NAME, RULES % NAME, 1)
    write("s", "Job", [{"id": 0}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    for _ in range(3):
        take = "s/tuples/Report/take?max_tuples=1000"
        status, reply = call("POST", take, key=None if CONTROL else "batch-1")
        print(status, str(reply)[:300])
        if status == 413:
            assert ok("GET", "s/tuples/Report/count")["count"] == 1
            return False
    assert "outcome_unknown" in str(reply)
    return True


judge(main)
