#!/usr/bin/env python3
# HTTP writers send more than a slow rule can work off, so their writes wait for room. The node is
# paused for a second, several times, and must go on running. CONTROL=1 does not pause it.

import json
import threading
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Last(long id, long value) {}
public void define(Rules r) { var ids = r.hashed(Long.class);
  r.rule("work", r.bag(Job.class, ids, Job::id)).with(r.table(Last.class, ids, Last::id).slot())
      .fire((job, last, out) -> {
        long x = job.id();
        for (int i = 0; i < 100_000; i++) x = x * 6364136223846793005L + (x >>> 9);
        last.set(new Last(job.id(), x));
      }); }"""
JOBS = json.dumps([{"id": i} for i in range(5000)])


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as cluster:
        if cluster.deploy("s", PROGRAM, 2)[0] != 200:
            raise Harness("the deploy failed")

        def write() -> None:
            while cluster.alive(0):
                cluster.call("POST", "/v1/spaces/s/tuples/Job", JOBS)

        for _ in range(8):
            threading.Thread(target=write, daemon=True).start()
        for _ in range(10):
            time.sleep(3)
            if not cluster.alive(0):
                print(cluster.log(0)[-200:])
                return True
            if not CONTROL:
                cluster.signal(0, "SIGSTOP")
                time.sleep(1)
                cluster.signal(0, "SIGCONT")
        return False


main(test)
