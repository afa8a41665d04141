#!/usr/bin/env python3
# 3,000 tasks are parked in one partition, and a listing asks for as many. CONTROL=1 parks 1,000.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {}
public void define(Rules r) { r.rule("fail", r.bag(Job.class, r.hashed(Long.class), Job::id))
  .fire((job, out) -> { throw new IllegalStateException("no"); }); }"""


def test(folder):
    with Cluster(folder, nodes=1) as c:
        if c.deploy("s", PROGRAM, partitions=1)[0] != 200:
            raise Harness("the deploy failed")
        count = 1000 if CONTROL else 3000
        c.write("s", "Job", [{"id": i} for i in range(count)])
        if c.finish("s")["failed_tasks"] != count:
            raise Harness("the tasks were not parked")
        listed = c.must("GET", "/v1/spaces/s/parked?max_tasks=%d" % count)["tasks"]
        print("listed", len(listed))
        return len(listed) < count


main(test)
