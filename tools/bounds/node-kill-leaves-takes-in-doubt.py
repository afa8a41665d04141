#!/usr/bin/env python3
# flake8: noqa: E501
# Killing one node of three leaves in doubt the tuples that it was taking for live HTTP callers.
# An operator returns those that nobody got.
"""Workers take over HTTP, and stay alive. The node that they ask is killed. CONTROL=1 leaves the operator out."""

import threading
import time

from harness import require_isolation
from harness.nodes import (
    CONTROL,
    Node,
    ROWS,
    call,
    cluster,
    deploy,
    healthy,
    join,
    need,
    rows,
    run,
    say,
    until,
    write,
)

require_isolation()

PROGRAM = ROWS.replace("r.table", "r.bag")
ROW = "/v1/spaces/s/tuples/Row"


def main():
    nodes = cluster(3)
    deploy(0, PROGRAM, options=("--partitions", 6))
    need(healthy(0, 3), "not healthy")
    written, got = set(), []

    def work():
        for _ in range(5000):
            code, reply = call(2, "POST", ROW + "/take")
            if code != 200:
                return
            got.extend(row["id"] for row in reply["tuples"])

    for turn in range(3):
        more = range(20000 * turn, 20000 * (turn + 1))
        need(write(0, more), "the write")
        written |= set(more)
        workers = [threading.Thread(target=work) for _ in range(32)]
        for it in workers:
            it.start()
        time.sleep(1)
        nodes[3].kill()
        for it in workers:
            it.join()
        nodes[3] = Node("n3", 2, "--id", 3, *join(3))
        need(healthy(0, 3), "not healthy")
        time.sleep(4)
        need(until(lambda: rows(0), 30), "no scan")
        listed = call(0, "GET", "/v1/spaces/s/in-doubt")[1]["tuples"]
        say("%d in doubt" % len(listed))
        for it in [] if CONTROL else listed:
            verb = "discard" if it["tuple"]["id"] in got else "return"
            need(call(0, "POST", "/v1/spaces/s/in-doubt/%s/%s" % (it["id"], verb))[0] == 200, verb)
        lost = written - set(got) - set(need(until(lambda: rows(0), 30), "no scan"))
        say("%d written, %d received, %d lost" % (len(written), len(got), len(lost)))
        if lost:
            return False
    return True


run(main)
