#!/usr/bin/env python3
# After a rollback, one waiting job has data in the newer field. Passes if a worker's idle lease
# gets an empty list, on which worker.py goes on. CONTROL=1 leaves the field empty.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Job(long id%s) {}
public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % "", 2)[0] == 200
        assert c.deploy("s", PROGRAM % ", String currency")[0] == 200
        c.write("s", "Job", [{"id": 0, "currency": "" if CONTROL else "EUR"}])
        code, said = c.cli("rollback", "--space", "s")
        assert code == 0, said
        lease = "/v1/spaces/s/tuples/Job/lease?lease_ms=60000&wait_ms=500"
        replies = [c.call("POST", lease) for _ in range(2)]
        print(replies)
        assert replies[1][0] in (200, 400)
        return replies[1][0] == 400


main(test)
