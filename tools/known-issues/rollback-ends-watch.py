#!/usr/bin/env python3
# A watch's template names an added field, and the program is rolled back. Passes unless its poll is
# called expired. CONTROL=1 names the key.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Job(long id%s) {}
public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % "", 1)[0] == 200
        assert c.deploy("s", PROGRAM % ", long cents")[0] == 200
        template = "id=1" if CONTROL else "cents=5"
        cursor = c.must("POST", "/v1/spaces/s/tuples/Job/watch?" + template)["cursor"]
        assert c.cli("rollback", "--space", "s")[0] == 0
        status, reply = c.call("GET", "/v1/spaces/s/watches/" + cursor)
        print(status, reply)
        return reply.get("error") == "expired"


main(test)
