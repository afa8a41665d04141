#!/usr/bin/env python3
# flake8: noqa: E501
# `blackboard write --once` has checked its input and saved a part, when a rollback takes a field away.
# The write finishes, so its repeat must succeed too. It shows by chance. CONTROL=1 makes no rollback.
import json, subprocess, time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "record Pay(long id, long cents%s) {} public void define(Rules r) { r.bag(Pay.class, r.hashed(Long.class), Pay::id); }"
N = 800000


def test(folder):
    with Cluster(folder, 1, heap="1500m") as c:
        if (
            c.deploy("s", PROGRAM % "", 4)[0] != 200
            or c.deploy("s", PROGRAM % ", String note")[0] != 200
        ):
            raise Harness("a deploy failed")
        with open(c.work + "/in", "w") as f:
            f.writelines(
                json.dumps({"id": i % 1000, "cents": i, "note": "x"}) + "\n" for i in range(N)
            )

        def write():
            command = [c.bin, "write", "--space", "s", "--once", "k", "Pay"]
            return subprocess.Popen(command, stdin=open(c.work + "/in"), env=c.env("400m"))

        def count():
            return c.must("GET", "/v1/spaces/s/tuples/Pay/count")["count"]

        c.procs["writer"] = writer = write()
        while writer.poll() is None and not count():
            time.sleep(0.01)
        if not CONTROL:
            c.must("POST", "/v1/spaces/s/rollback?revision=1")
            if count() > N - 200000:
                raise Harness("the rollback came too late")
        if writer.wait(60) or count() != N:
            raise Harness("the write did not finish")
        return write().wait(60) != 0 or count() != N


main(test)
