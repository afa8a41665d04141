#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# It can pass by chance.
# One node of three is down during a deploy, and its heap is too small to load the program. After an
# ordinary restart of another node or two, every node is up, and each partition has two replicas that can
# run the program. So writes and tasks must go on. CONTROL=1 gives it the same heap as the others.
# On a starved machine the small node may be judged slow and hand over, so it may pass by chance.
import time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Done(long id) {} static final long[] TABLE = new long[%d];
public void define(Rules r) { var k = r.hashed(Long.class); var done = r.bag(Done.class, k, Done::id);
  r.rule("work", r.bag(Job.class, k, Job::id)).fire((j, out) -> out.emit(done, new Done(j.id() + TABLE[0]))); }"""


def test(folder):
    with Cluster(folder, heap="500m") as c:
        jobs = [{"id": i} for i in range(200)]
        leaders = lambda: [
            p["leader"] for p in c.must("GET", "/v1/cluster", node=2)["spaces"][0]["partitions"]
        ]
        if c.deploy("s", PROGRAM % 1, 12)[0] != 200:
            raise Harness("the first deploy failed")
        c.kill(0)
        if c.deploy("s", PROGRAM % 6_000_000, node=2)[0] != 200:
            raise Harness("the second deploy failed")
        c.heap = "500m" if CONTROL else "160m"
        c.start(0)
        c.up(0)
        c.heap = "500m"
        time.sleep(8)
        c.write("s", "Job", jobs, node=2)
        print("before the restart:", leaders(), c.finish("s", node=2))
        for i in (1, 2, 1, 2):  # Until the small node has won an election.
            c.kill(i)
            time.sleep(1)
            c.start(i)
            c.up(i)
            time.sleep(4)
            if 1 in leaders():
                break
        began = time.time()
        while time.time() - began < 15:
            status, reply = c.call("POST", "/v1/spaces/s/tuples/Job", jobs, node=2)
            print(
                "%.0f s: leaders %s, write %s %s" % (time.time() - began, leaders(), status, reply)
            )
            if status == 200 and c.finish("s", 5000, node=2)["finished"]:
                return False
        if not all(c.alive(i) for i in range(3)):
            raise Harness("a node is down")
        print(c.must("GET", "/v1/cluster", node=2)["problems"])
        return True


main(test)
