#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731
# It can pass by chance.
# A million leases are released while a paused rule keeps a run open. Once it is resumed, the healthy node
# must go on answering writes. CONTROL=1 releases them with no run held open.
import os
import threading
import time

from harness.cluster import CONTROL, Cluster, Harness, main

JOBS = int(os.environ.get("JOBS", 1_300_000))
PROGRAM = """record Job(long id) {} record Go(long id) {}
public void define(Rules r) { r.inRuns(); var ids = r.hashed(Long.class); r.bag(Job.class, ids, _ -> 0L);
r.rule("go", r.bag(Go.class, ids, Go::id)).fire((_, _) -> {}); }"""
S = "/v1/spaces/s/"


def test(folder):
    with Cluster(folder, int(os.environ.get("NODES", 1)), heap=os.environ.get("HEAP", "256m")) as c:
        if c.deploy("s", PROGRAM, 1)[0] != 200:
            raise Harness("no deploy")
        for i in range(0, JOBS, 50000):
            c.write("s", "Job", [{"id": j} for j in range(i, i + 50000)])
        leases = []
        for _ in range(JOBS // 10000):
            leases += c.must("POST", S + "tuples/Job/lease?lease_ms=3600000&max_tuples=10000")[
                "leases"
            ]
        if not CONTROL:
            c.must("POST", S + "rules/go/pause")
        c.write("s", "Go", [{"id": 1}])
        time.sleep(1)
        for i in range(0, len(leases), 10000):
            c.must("POST", S + "leases/release", leases[i : i + 10000])
        writes, stop = [], threading.Event()

        def write():
            while not stop.wait(0.2) or not writes:
                began = time.time()
                status, reply = c.call("POST", S + "tuples/Go", [{"id": 2}])
                writes.append((round(time.time() - began, 1), status, str(reply)[:140]))

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        print("released", len(leases), "resume:", c.call("POST", S + "rules/go/resume"))
        print(c.call("POST", S + "await?wait_ms=40000"))
        stop.set()
        writer.join()
        print("slowest writes:", sorted(writes)[-2:], "alive:", [c.alive(i) for i in range(c.n)])
        time.sleep(3)
        print("3 s later:", c.call("POST", S + "tuples/Go", [{"id": 2}]))
        return any(status != 200 for _, status, _ in writes)


main(test)
