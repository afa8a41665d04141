#!/usr/bin/env python3
# flake8: noqa: E501
# Workers complete leases with outputs at other keys. The space gains tiers in place, and is
# rolled back, so every run is joint, and "a task may emit to any" tier; "a lease's outputs
# follow the same rule". The completion must be accepted as before. CONTROL=1 deploys and rolls
# back a program without tiers.


from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Result(long id) {} record Joint(long id) {}
public void define(Rules r) { r.inRuns(); var ids = r.ranged(4); r.bag(Job.class, ids, Job::id); r.bag(Result.class, ids, Result::id);
  var joint = r.table(Joint.class, ids, Joint::id); %s }"""


def test(folder):
    with Cluster(folder) as c:

        def work():
            c.write("s", "Job", [{"id": 3}])
            lease = c.must("POST", "/v1/spaces/s/tuples/Job/lease?lease_ms=60000&wait_ms=20000")[
                "lease"
            ]
            return c.call(
                "POST", "/v1/spaces/s/leases/%s/complete" % lease, {"Result": [{"id": 0}]}
            )

        if c.deploy_cli("s", PROGRAM % "", "--partitions", "4")[0] or work()[0] != 200:
            raise Harness("the first program failed")
        c.write("s", "Joint", [{"id": 0}])
        c.finish("s")
        if c.deploy_cli(
            "s",
            PROGRAM
            % ("r.query(Job.class, (q, s) -> 1);" if CONTROL else "r.inTiersInPlace(joint, 1, 1);"),
        )[0]:
            raise Harness("the deploy failed")
        c.finish("s")
        if c.cli("rollback", "--space", "s")[0]:
            raise Harness("the rollback failed")
        c.finish("s")
        reply = work()
        results = c.read("s", "Result")
        print("after the rollback:", reply, results)
        return reply[0] != 200 or len(results) != 2


main(test)
