#!/usr/bin/env python3
# flake8: noqa: E501,E731
# After a restore of 0.5.0's backup, tasks of a left-out bag cannot be discarded.
# CONTROL=1 discards them in the original space.

import json
import os
from pathlib import Path

from harness.secured import CONTROL, deploy, main, need, show

TYPES = "public record Memo(long id, long parts) {} public record Job(long id, long parts) {}"
FAILS = 'rules.rule("%s", rules.bag(%s.class, ids, %s::id)).fire((it, out) -> { if (it.parts() == 0) throw new IllegalStateException(); });'
FIRST = FAILS % (("Memo",) * 3)
SECOND = FIRST + FAILS % (("Job",) * 3)


def trial(c):
    new, c.bin = c.bin, Path(os.environ["OLD"])
    c.up()
    deploy(c, TYPES, FIRST)
    deploy(c, TYPES, SECOND)
    node = lambda method, path, body=None: json.loads(
        c.call(c.web(1), method, "/v1/spaces/" + path, c.token(), body)[1]
    )
    for kind in ("Memo", "Job"):
        node("POST", "s/tuples/" + kind, [{"id": i, "parts": 0} for i in range(3)])
    need(node("POST", "s/await")["failed_tasks"] == 6, "no parked tasks")
    c.bb("rollback", "--space", "s")
    c.bb("backup", "--space", "s", "s.backup")
    c.stop(1)
    c.bin = new
    c.up()
    space = "s" if CONTROL else "r"
    if not CONTROL:
        c.bb("restore", "--space", "r", "s.backup")
    need(show("parked", len(node("GET", space + "/parked")["tasks"])) == 6, "not all are parked")
    show(
        "the owner discards all", c.bb("parked", "--space", space, "--discard", "all", check=False)
    )
    return show("still parked", len(node("GET", space + "/parked")["tasks"])) > 0


main(trial, nodes=1)
