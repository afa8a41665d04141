#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731,E741
# It can pass by chance.
# Five nodes (NODES); node 5's syncs hang and node 4 dies. The partitions that are on node 4 and not on node 5 have
# two sound replicas, and a sound node has room, so they must be rebuilt 35 s after the death (R8). We allow 80 s.
# CONTROL=1 kills node 5 instead of hanging its disk.
import os, subprocess, time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "record Row(long id) {} public void define(Rules r) { r.table(Row.class, r.hashed(Long.class), Row::id); }"


class Hanging(Cluster):
    def start(self, i, create=False):
        shim = self.work + "/hang.so"
        if not os.path.exists(shim):
            source = os.path.dirname(os.path.abspath(__file__)) + "/harness/hang.c"
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        os.environ.update(LD_PRELOAD=shim, FAULT="%s/n%d" % (self.work, i))
        super().start(i, create)
        del os.environ["LD_PRELOAD"], os.environ["FAULT"]
        self.up(i)  # One by one, so that the control group is on nodes 1 to 3.
        time.sleep(2)


def test(folder):
    with Hanging(folder, nodes=int(os.environ.get("NODES", 5)), heap="200m") as c:
        if c.deploy("s", PROGRAM, 24)[0] != 200:
            raise Harness("the deploy failed")
        rows = [{"id": i} for i in range(500)]
        c.write("s", "Row", rows)
        c.healthy()
        time.sleep(3)
        c.kill(4) if CONTROL else open(c.work + "/n4.sync", "w").close()
        c.write("s", "Row", rows)
        c.kill(3)
        time.sleep(80)
        text = c.cli("cluster", "status")[1]
        print(text)
        return any(l.endswith("of s: working without node 4") for l in text.splitlines())


main(test)
