#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731,E741
# It can pass by chance.
# Three nodes; node 1's syncs hang and the space grows. Node 4 joins to replace node 2, which is drained.
# No replica need go to node 1, so the drain must end (R12). CONTROL=1 leaves the disk well.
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
    with Hanging(folder, heap="200m") as c:
        if c.deploy("s", PROGRAM, int(os.environ.get("PARTS", 3)))[0] != 200:
            raise Harness("the deploy failed")
        c.write("s", "Row", [{"id": i} for i in range(500)])
        c.healthy()
        if not CONTROL:
            open(c.work + "/n0.sync", "w").close()
        for m in range(20):
            c.write("s", "Row", [{"id": m * 10000 + i} for i in range(10000)])
        time.sleep(22)
        c.start(3)
        code, text = c.cli("cluster", "drain", "2", timeout=50)
        print("drain 2: exit", code, text[-300:])
        print(c.cli("cluster", "status")[1])
        return code != 0


main(test)
