#!/usr/bin/env python3
# Three nodes get SIGTERM one after another, and the first two start again. They are a majority,
# so reads must work. CONTROL=1 kills them instead, so that none leaves a token.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Box(long id) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, heap="300m") as c:
        c.healthy()
        if c.deploy("s", PROGRAM, partitions=3)[0] != 200:
            raise Harness("the deploy failed")
        c.write("s", "Box", [{"id": 1}])
        c.healthy()
        for node in range(3):
            if CONTROL:
                c.kill(node)
            else:
                c.procs[node].terminate()
                c.procs[node].wait()
            time.sleep(1)
        c.start(0)
        c.start(1)
        c.up(0)
        c.up(1)
        end = time.time() + 15
        while time.time() < end:
            status, answer = c.call("GET", "/v1/spaces/s/tuples/Box/count")
            if status == 200:
                return False
        print(answer)
        return True


main(test)
