#!/usr/bin/env python3
# Node 3 is small, and withdraws as the space grows. Node 2 is killed, and starts again as after a
# reboot: with its folder whole, but without its witness. Reads must then work again.
# CONTROL=1 keeps the witness. SMALL sets node 3's heap.

import os
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Box(long id, String text) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""


def witnesses(pid: int) -> set[str]:
    names = [
        os.path.realpath("/proc/%d/fd/%s" % (pid, fd)) for fd in os.listdir("/proc/%d/fd" % pid)
    ]
    names += [line.split()[-1] for line in open("/proc/%d/maps" % pid)]
    return {name for name in names if name.startswith("/dev/shm/") and os.path.isfile(name)}


def test(folder: str) -> bool:
    with Cluster(folder, heap="500m") as c:
        c.kill(2)
        c.heap = os.environ.get("SMALL", "96m")
        c.start(2)
        c.heap = "500m"
        c.up(2)
        c.healthy()
        if c.deploy("s", PROGRAM, partitions=3)[0] != 200:
            raise Harness("the deploy failed")
        for megabytes in range(170):
            try:
                c.write(
                    "s",
                    "Box",
                    [{"id": megabytes * 100 + i, "text": "x" * 10_000} for i in range(100)],
                )
            except Harness as refusal:
                if "no room" not in str(refusal):
                    raise
                print("writes are refused after %d MB" % megabytes)
                break
        lost = witnesses(c.procs[1].pid)
        if not lost:
            raise Harness("no witness found")
        c.kill(1)
        for name in [] if CONTROL else lost:
            os.remove(name)
        time.sleep(5)
        c.start(1)
        end = time.time() + 60
        while time.time() < end:
            status, answer = c.call("GET", "/v1/spaces/s/tuples/Box/count")
            if status == 200:
                print(answer)
                return False
        print(
            answer,
            c.call("GET", "/v1/cluster")[1].get("problems"),
            [c.alive(i) for i in range(3)],
            sep="\n",
        )
        return True


main(test)
