#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# Node 3 misses a deploy. Nodes 1 and 2 are lost. Node 3 starts and hears of the deploy from node 4, which dies before it has given the jar.
# After the accepted loss the space must be usable, at least after deploying the very same program again. CONTROL=1: node 4 lives.
import time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "record Row(long id) {} public void define(Rules r) { long edition = %d; r.table(Row.class, r.hashed(Long.class), Row::id); }"


def test(folder):
    with Cluster(folder, nodes=3, heap="256m") as c:

        def cli(*args):
            r = c.cli(*args, timeout=50)
            print(*args, "->", r, flush=True)
            return r

        if c.deploy_cli("s", PROGRAM % 1, "--partitions", "1")[0]:
            raise Harness("no deploy")
        c.write("s", "Row", [{"id": i} for i in range(100)])
        c.n = 4
        c.seeds += ",127.0.0.1:%d" % (c.port + 6)
        c.start(3)
        c.healthy()
        c.kill(2)
        if c.deploy_cli("s", PROGRAM % 2)[0]:
            raise Harness("no deploy")
        time.sleep(2)
        c.kill(0)
        c.kill(1)
        c.start(2)

        def revision():
            status, r = c.call("GET", "/v1/spaces", node=2, timeout=2)
            return r["spaces"][0]["revision"] if status == 200 else 0

        end = time.time() + 30
        while revision() < 2 and time.time() < end:
            time.sleep(0.01)
        if revision() < 2:
            raise Harness("node 3 has no news")
        if not CONTROL:
            c.kill(3)
        if cli("cluster", "remove", "1", "2", *([] if CONTROL else ["4"]), "--accept-data-loss")[0]:
            raise Harness("remove failed")
        time.sleep(3)
        count = ("count", "--space", "s", "--timeout", "8", "Row")
        if c.cli(*count, timeout=15)[0] == 0:
            return False
        again = c.deploy_cli("s", PROGRAM % 2, timeout=40)
        print(
            "the count fails; deploying the same program again ->",
            again,
            c.cli("cluster", "status")[1][-200:],
        )
        return again[0] != 0 or c.cli(*count, timeout=15)[0] != 0


main(test)
