#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731,E741
# It can pass by chance.
# Node 3 has a heap of 96 MB and is down while space s takes 120 MB in PARTS partitions. When it returns it cannot
# hold s, and may stay behind. The tiny space o, which fits every node, must go on taking writes, as it does
# with PARTS=1. CONTROL=1 gives node 3 the large heap.
import os, time
from harness.cluster import CONTROL, Cluster, Harness, main

PARTS = int(os.environ.get("PARTS", 600))
PROGRAM = """record Box(long id, String text) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""


def test(folder):
    with Cluster(folder, heap="600m") as c:
        c.kill(2)
        c.heap = c.heap if CONTROL else "96m"
        c.start(2), c.up(2), c.healthy()
        if c.deploy("s", PROGRAM, PARTS)[0] != 200 or c.deploy("o", PROGRAM, 3)[0] != 200:
            raise Harness("a deploy failed")
        c.healthy()
        c.kill(2)
        time.sleep(32)
        for m in range(120):
            c.write("s", "Box", [{"id": m * 100 + i, "text": "x" * 10000} for i in range(100)])
        c.write("o", "Box", [{"id": i, "text": "x"} for i in range(10)])
        c.start(2)
        time.sleep(15)
        began, statuses = time.time(), []
        while time.time() - began < 45:
            rows = [{"id": 1000 * (1 + len(statuses)) + i, "text": "x"} for i in range(10)]
            status, reply = c.call("POST", "/v1/spaces/o/tuples/Box", rows)
            statuses.append(status)
            time.sleep(3)
        print("writes to o:", statuses, reply, "node 3 alive:", c.alive(2))
        print(c.cli("cluster", "status")[1][-700:])
        return 200 not in statuses[-3:]


main(test)
