#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A worker takes jobs with no key named. Two of five nodes die, so one partition that still has
# jobs lacks its majority. Healthy partitions have jobs too. A take that may wait 20 s should get
# one of those. CONTROL=1: no take came before the fault. It may pass by chance.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id, long n) {} public void define(Rules r) { r.bag(Job.class, r.ranged(20), Job::id); }"""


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
        good = [p for p in range(20) if p not in lost]
        c.write("s", "Job", [{"id": lost[0], "n": i} for i in range(10)])
        if not CONTROL:
            c.must("POST", "/v1/spaces/s/tuples/Job/take?wait_ms=1000")
        for node in dead:
            c.kill(node - 1)
        time.sleep(7)
        c.write("s", "Job", [{"id": k, "n": 0} for k in good])
        t = time.time()
        s, r = c.call("POST", "/v1/spaces/s/tuples/Job/take?wait_ms=20000")
        print(
            "%d healthy partitions have a job; take:" % len(good),
            s,
            str(r)[:250],
            "after %.1f s" % (time.time() - t),
        )
        return s != 200 or not r["tuples"]


main(test)
