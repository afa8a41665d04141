#!/usr/bin/env python3
# flake8: noqa: E501,E731
# During an upgrade, 0.5.0's "discard all" is half made if a rollback has left a bag out.

import json
import os
from pathlib import Path

from harness.secured import CONTROL, deploy, main, need, show

TYPES = "public record Memo(long id, long parts) {} public record Job(long id, long parts) {}"
FAILS = 'rules.rule("%s", rules.bag(%s.class, ids, %s::id)).fire((it, out) -> { if (it.parts() == 0) throw new IllegalStateException(); });'
FIRST = FAILS % (("Memo",) * 3)


def trial(c):
    new, old = c.bin, Path(os.environ["OLD"])
    c.bin = old
    c.up()
    deploy(c, TYPES, FIRST)
    deploy(c, TYPES, FIRST + FAILS % (("Job",) * 3))
    node = lambda method, path, body=None: json.loads(
        c.call(c.web(1), method, "/v1/spaces/s/" + path, c.token(), body)[1]
    )
    for kind in ("Memo", "Job"):
        node("POST", "tuples/" + kind, [{"id": i, "parts": 0} for i in range(3)])
    need(node("POST", "await")["failed_tasks"] == 6, "no parked tasks")
    if not CONTROL:
        c.bb("rollback", "--space", "s")
    c.stop(1)
    c.bin = new
    c.up()
    c.bin = old
    show(
        "0.5.0's command discards all",
        c.bb("parked", "--space", "s", "--discard", "all", check=False),
    )
    return show("still parked", len(node("GET", "parked")["tasks"])) > 0


main(trial, nodes=1)
