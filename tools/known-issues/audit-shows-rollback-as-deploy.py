#!/usr/bin/env python3
# The audit log should call a rollback by its name. CONTROL=1 drops the space instead.

import re

from harness.secured import CONTROL, Cluster, deploy, main, need, roll_back, show, until

TYPES = "record Memo(long id) {} record Job(long id) {}"
FIRST = "rules.bag(Memo.class, ids, Memo::id);"


def audit(c: Cluster) -> list[str]:
    return [line for line in c.node_logs().splitlines() if "audit:" in line]


def trial(c: Cluster) -> bool:
    c.up()
    deploy(c, TYPES, FIRST)
    deploy(c, TYPES, FIRST + "rules.bag(Job.class, ids, Job::id);")
    before = len(audit(c))
    if CONTROL:
        need(c.call(c.web(1), "DELETE", "/v1/spaces/s", c.token())[0] == 200, "the drop")
    else:
        roll_back(c)
    verb = "drops" if CONTROL else "roll.*back"
    named = until(lambda: re.search(verb, "\n".join(audit(c)[before:])), 5)
    need(show("new audit lines", audit(c)[before:]), "nothing was logged")
    return not named


main(trial, nodes=1)
