#!/usr/bin/env python3
# flake8: noqa: E501
# A space gains tiers by a deploy, and is rolled back while a run is open. The first program,
# which never fails by itself, reports to key 0. The rollback must be refused, or the run must
# end with nothing parked. CONTROL=1 lets the run end before the rollback. It may pass by
# chance.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Step(long key, long left, long x) {} record Done(long key, long from) {} record Joint(long key) {}
public void define(Rules r) { r.inRuns(); %s var keys = r.ranged(100); r.table(Joint.class, keys, Joint::key);
  var steps = r.bag(Step.class, keys, Step::key); var done = r.bag(Done.class, keys, Done::key);
  r.rule("step", steps).fire((s, out) -> { long x = s.x(); for (int i = 0; i < 3_000_000; i++) x = x * 31 + (x >>> 7) + i;
    if (s.left() > 0) out.emit(steps, new Step(s.key(), s.left() - 1, x)); else out.emit(done, new Done(%s, s.key())); }); }"""


def test(folder):
    with Cluster(folder, nodes=1) as c:
        if c.deploy_cli("s", PROGRAM % ("", "0"), "--partitions", "4")[0]:
            raise Harness("the first deploy failed")
        c.write("s", "Step", [{"key": 99, "left": 3, "x": 1}])
        c.finish("s")
        tiered = (PROGRAM % ("", "s.key()")).replace(
            "r.table(Joint.class, keys, Joint::key);",
            "r.inTiersInPlace(r.table(Joint.class, keys, Joint::key), 1, 1);",
        )
        if c.deploy_cli("s", tiered)[0]:
            raise Harness("the second deploy failed")
        for _ in range(3):
            c.write("s", "Step", [{"key": 99, "left": 3, "x": 1}])
            c.finish("s")
        c.write("s", "Step", [{"key": 99, "left": 1500, "x": 1}])
        time.sleep(0.5)
        if CONTROL:
            c.finish("s", 50000)
        print("rollback:", c.call("POST", "/v1/spaces/s/rollback"))
        progress = c.finish("s", 50000)
        print(progress)
        if not progress["finished"]:
            raise Harness("the run did not end")
        parked = c.must("GET", "/v1/spaces/s/parked")
        done = c.read("s", "Done")
        print(parked, "\n%d of 5 results" % len(done))
        return len(done) != 5


main(test)
