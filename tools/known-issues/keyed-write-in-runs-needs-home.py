#!/usr/bin/env python3
# In a space with runs, partition 1 loses its majority. Partition 0 still saves writes, and must
# also save those with an idempotency key. CONTROL=1 is the same program without runs.

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import CONTROL, Cluster, main

PROGRAM = """record Job(long lane) {}
public void define(Rules r) { %s r.bag(Job.class, r.ranged(2), Job::lane); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=6, heap="256m") as c:

        def write(lane: int, key: str | None = None) -> int:
            return c.call("POST", "/v1/spaces/s/tuples/Job", [{"lane": lane}], key=key)[0]

        assert c.deploy("s", PROGRAM % ("" if CONTROL else "r.inRuns();"), 2)[0] == 200
        c.healthy()
        assert write(0) == write(1) == 200
        for i in 4, 5:  # Two of partition 1's three.
            c.kill(i)
        assert write(1) == 503 and write(0) == 200
        with ThreadPoolExecutor(16) as pool:
            statuses = list(pool.map(lambda i: write(0, f"key{i}"), range(16)))
        print(statuses)
        assert set(statuses) <= {200, 503} and write(0) == 200
        return 503 in statuses


main(test)
