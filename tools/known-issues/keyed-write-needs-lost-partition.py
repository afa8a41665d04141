#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Two of five nodes die, so some partitions of a free-running space lack their majority. 24 writes
# go to a healthy partition, each with an Idempotency-Key of its own, as the manual advises. All
# must be saved. CONTROL=1: they have no key. It may pass by chance.

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Row(long id, long n) {} public void define(Rules r) { r.table(Row.class, r.ranged(20), Row::id, Row::n); }"""


def test(folder):
    with Cluster(folder, nodes=5, heap="256m") as c:
        if c.deploy_cli("s", PROGRAM, "--partitions", "20")[0]:
            raise Harness("the first deploy failed")
        c.healthy()
        parts = c.must("GET", "/v1/cluster/map")["spaces"][0]["partitions"]
        for dead in ([4, 5], [3, 5], [2, 5], [3, 4], [2, 4]):
            lost = [p for p, at in enumerate(parts) if set(dead) <= set(at["replicas"])]
            if lost and 0 not in lost:
                break
        else:
            raise Harness("no two nodes suit")
        for node in dead:
            c.kill(node - 1)
        time.sleep(3)
        c.must("POST", "/v1/spaces/s/tuples/Row", [{"id": 0, "n": -1}])

        def write(n):
            return c.call(
                "POST",
                "/v1/spaces/s/tuples/Row",
                [{"id": 0, "n": n}],
                key=None if CONTROL else "write-%d" % n,
            )

        failed = [r for r in ThreadPoolExecutor(24).map(write, range(24)) if r[0] != 200]
        print(
            "%d of 20 partitions are lost; %d of 24 writes to healthy partition 0 failed"
            % (len(lost), len(failed)),
            failed[:1],
        )
        return bool(failed)


main(test)
