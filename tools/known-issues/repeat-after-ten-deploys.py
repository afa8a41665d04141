#!/usr/bin/env python3
# A keyed write is repeated after ten deploys, the first of which makes its constructor strip
# text. It must get its first reply, and write nothing. CONTROL=1 has nine deploys.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id, String name) { Job { name = name%s; } } record Ping(long id) {}
public void define(Rules r) { var ids = r.hashed(Long.class);
  r.bag(Job.class, ids, Job::id);
  r.rule("ping", r.bag(Ping.class, ids, Ping::id)).when(p -> p.id() > %d).fire((p, o) -> {}); }"""


def test(folder):
    with Cluster(folder, nodes=1) as c:

        def deploy(edition):
            status, reply = c.deploy("s", PROGRAM % (".strip()" if edition else "", edition))
            if status != 200:
                raise Harness("a deploy failed: %s" % reply)

        def write():
            return c.call("POST", "/v1/spaces/s/tuples/Job", [{"id": 1, "name": " a"}], key="w")

        deploy(0)
        first = write()
        if not c.must("POST", "/v1/spaces/s/tuples/Job/take")["tuples"]:
            raise Harness("the first write failed")
        for edition in range(1, 10 if CONTROL else 11):
            deploy(edition)
        repeat = write()
        print(first, repeat)
        return repeat != first or c.read("s", "Job")


main(test)
