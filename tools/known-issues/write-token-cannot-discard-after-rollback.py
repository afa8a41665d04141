#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A write token cannot discard ordinary tasks after a rollback.

import json

from harness.secured import CONTROL, deploy, main, need, roll_back, show

TYPES = "public record Receipt(long id, long each) {} public record Job(long id, long parts) {}"
FIRST = "var receipts = rules.bag(Receipt.class, ids, Receipt::id);"
SECOND = (
    FIRST
    + 'rules.rule("work", rules.bag(Job.class, ids, Job::id)).fire((j, out) -> out.emit(receipts, new Receipt(j.id(), 100 / j.parts())));'
)


def trial(c):
    c.up()
    deploy(c, TYPES, FIRST)
    deploy(c, TYPES, SECOND)
    app = c.add("app", "write", "s")
    node = lambda method, path, body=None: json.loads(
        c.call(c.web(1), method, "/v1/spaces/s/" + path, c.token(app), body)[1]
    )
    node("POST", "tuples/Job", [{"id": i, "parts": 0} for i in range(3)])
    need(node("POST", "await")["failed_tasks"] == 3, "no parked tasks")
    if not CONTROL:
        roll_back(c)
    ids = [it["id"] for it in node("GET", "parked")["tasks"]]
    show("one, over HTTP", node("POST", f"parked/{ids[0]}/discard"))
    show(
        "one, by command",
        c.bb("parked", "--space", "s", "--discard", ids[1], keys=app, check=False),
    )
    show(
        "all, by command", c.bb("parked", "--space", "s", "--discard", "all", keys=app, check=False)
    )
    return show("still parked", len(node("GET", "parked")["tasks"])) > 0


main(trial, nodes=1)
