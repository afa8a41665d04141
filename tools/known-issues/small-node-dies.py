#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# It can pass by chance.
# Node 3 has a heap of 96 MB and is down for over 30 s, while the others take MB megabytes in PARTS
# partitions. When it returns it may stay behind, but must not end (docs/overload.md; R19), and once the tuples
# are gone the cluster must become healthy. CONTROL=1 gives it the large heap.
import os, time
from harness.cluster import CONTROL, Cluster, Harness, main

MB, PARTS, SIZE = (
    int(os.environ.get(k, v)) for k, v in (("MB", 120), ("PARTS", 600), ("SIZE", 10000))
)
PROGRAM = """record Box(long id, String text) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""


def test(folder):
    with Cluster(folder, heap="600m") as c:

        def watch(seconds, until_healthy=False):
            end = time.time() + seconds
            while time.time() < end and c.alive(2):
                if until_healthy and c.call("GET", "/v1/cluster")[1].get("healthy"):
                    break
                time.sleep(0.5)
            print(c.cli("cluster", "status")[1][-900:], flush=True)
            if not c.alive(2):
                print("node 3 exited with", c.procs[2].returncode, c.log(2)[-700:], flush=True)
            return not c.alive(2)

        c.kill(2)
        c.heap = c.heap if CONTROL else "96m"
        c.start(2), c.up(2), c.healthy()
        if c.deploy("s", PROGRAM, partitions=PARTS)[0] != 200:
            raise Harness("the deploy failed")
        c.healthy()
        c.kill(2)
        time.sleep(32)
        each = 1_000_000 // SIZE
        for m in range(MB):
            c.write("s", "Box", [{"id": m * each + i, "text": "x" * SIZE} for i in range(each)])
        c.start(2)
        if watch(20):
            c.start(2)
            print("and again:", watch(15))
            return True
        taken = 0
        while taken < (MB - 10) * each and c.alive(2):
            taken += len(c.must("POST", "/v1/spaces/s/tuples/Box/take?max_tuples=10000")["tuples"])
        print("took", taken)
        return watch(40, True) or not c.call("GET", "/v1/cluster")[1].get("healthy")


main(test)
