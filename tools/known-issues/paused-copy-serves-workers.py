#!/usr/bin/env python3
# A space is restored with --paused. Passes if a worker cannot lease the copy's job. CONTROL=1 has
# the job done before the backup.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Job(long id) {}
public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM, 1)[0] == 200
        c.write("s", "Job", [{"id": 1}])
        if CONTROL:
            c.must("POST", "/v1/spaces/s/tuples/Job/take")
        assert c.cli("backup", "--space", "s", "s.backup")[0] == 0
        assert c.cli("restore", "--space", "copy", "--paused", "s.backup")[0] == 0
        status, reply = c.call("POST", "/v1/spaces/copy/tuples/Job/lease?lease_ms=60000")
        print(status, reply)
        return status == 200 and bool(reply["tuples"])


main(test)
