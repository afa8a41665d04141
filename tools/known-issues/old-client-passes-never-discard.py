#!/usr/bin/env python3
# During an upgrade, a client of 0.5.0, whose bin folder is $OLD, discards a `neverDiscard` bag's
# task by an older copy of the program. CONTROL=1 uses this release's client.

import json
import os
from pathlib import Path

from harness.secured import CONTROL, Cluster, deploy, java, main, need, show

RULES = """rules.rule("work", rules.bag(Job.class, ids, Job::id).neverDiscard("mend the job"))
    .fire((_, _) -> { throw new IllegalStateException(); });"""


def trial(c: Cluster) -> bool:
    def call(method: str, path: str, body: object = None) -> dict:
        return json.loads(c.call(c.web(1), method, "/v1/spaces/s/" + path, c.token(), body)[1])

    new, old = c.bin, Path(os.environ["OLD"])
    c.bin = old
    c.up()
    c.stop(1)
    c.bin = new
    c.up()
    deploy(c, "public record Job(long id) {}", RULES)
    call("POST", "tuples/Job", [{"id": 1}])
    need(call("POST", "await")["failed_tasks"] == 1, "no parked task")
    (task,) = call("GET", "parked")["tasks"]
    c.bin = new if CONTROL else old
    said, _ = java(c, "StaleDiscard.java", c.keys, task["id"]).communicate(timeout=120)
    show("the client", said)
    gone = not call("GET", "parked")["tasks"]
    need(gone or "mend the job" in said, "it failed for another reason")
    return gone


main(trial, nodes=1)
