#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# One of three nodes has a disk whose syncs hang. Every partition has a healthy majority and leader,
# and writes over HTTP take milliseconds. A new command must get through too, within its timeout.
# Needs gcc. CONTROL=1 leaves the disk well.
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


def test(folder):
    with Hanging(folder) as c:
        if c.deploy("s", PROGRAM, 4)[0] != 200:
            raise Harness("the deploy failed")
        first = c.must("GET", "/v1/cluster/map")["spaces"][0]["partitions"][0]["replicas"][0] - 1
        other = (first + 1) % 3
        c.write("s", "Row", [{"id": i} for i in range(50)], node=other)
        if not CONTROL:
            open("%s/n%d.sync" % (c.work, first), "w").close()
        # Any chore of that node, such as saving the map or a checkpoint, now waits for the disk.
        if c.deploy("another", PROGRAM, 1, node=other)[0] != 200:
            raise Harness("the second deploy failed")
        c.write("s", "Row", [{"id": i} for i in range(50)], node=other)
        time.sleep(4)
        began = time.time()
        c.write("s", "Row", [{"id": i} for i in range(50)], node=other)
        print("a write over HTTP took %.2f s" % (time.time() - began))
        began = time.time()
        code, text = c.cli("write", "--space", "s", "--timeout", "15", "Row", '{"id":1}')
        took = time.time() - began
        print("blackboard write --timeout 15: exit %d after %.1f s: %s" % (code, took, text))
        return code != 0 or took > 15


main(test)
