#!/usr/bin/env python3
# The link between nodes 1 and 3 is cut, and node 1's disk hangs. Nodes 2 and 3 are a majority of
# every group, with good disks and a good link, so writes must go on within seconds.
# Needs nft, gcc and a network of its own. CONTROL=1 leaves the link whole, and CONTROL=2 kills node 1 instead.
# flake8: noqa: E501,E731

import os
import subprocess
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "record Row(long id, long n) {} public void define(Rules r) { r.table(Row.class, r.hashed(Long.class), Row::id); }"


class Hanging(Cluster):
    def start(self, i, create=False):
        shim = self.work + "/hang.so"
        if not os.path.exists(shim):
            source = os.path.dirname(os.path.abspath(__file__)) + "/harness/hang.c"
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        os.environ.update(LD_PRELOAD=shim, FAULT="%s/n%d" % (self.work, i))
        os.setgid(61000 + i)  # Tells its sockets apart.
        super().start(i, create)
        os.setgid(0)
        del os.environ["LD_PRELOAD"], os.environ["FAULT"]


def test(folder):
    with Hanging(folder) as c:
        if c.deploy("s", PROGRAM, 6, node=1)[0] != 200:
            raise Harness("the deploy failed")
        status = lambda: c.must("GET", "/v1/cluster", node=1)
        leaders = lambda: [p["leader"] for p in status()["spaces"][0]["partitions"]]
        rows = lambda: [{"id": i, "n": time.time_ns()} for i in range(50)]
        if not CONTROL:
            rules = "".join(
                "meta skgid %d tcp dport %d drop; " % (61000 + a, c.port + 2 * b)
                for a, b in ((0, 2), (2, 0))
            )
            subprocess.run(
                [
                    "nft",
                    "table ip t { chain o { type filter hook output priority 0; %s}; }" % rules,
                ],
                check=True,
            )
        time.sleep(3)
        c.write("s", "Row", rows(), node=1)
        if 1 not in leaders():
            raise Harness("node 1 leads nothing")
        if os.environ.get("CONTROL") == "2":
            c.kill(0)
        else:
            open(c.work + "/n0.sync", "w").close()
        began = time.time()
        while time.time() - began < 30:
            code, reply = c.call("POST", "/v1/spaces/s/tuples/Row", rows(), node=1)
            print("%.0f s: leaders %s, write %s %s" % (time.time() - began, leaders(), code, reply))
            if code == 200:
                return False
        print("available:", status()["available"], status()["problems"])
        return True


main(test)
