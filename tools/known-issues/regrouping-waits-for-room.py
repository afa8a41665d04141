#!/usr/bin/env python3
# flake8: noqa: E501
# Two spaces gain a failing merge at once. Each deploy finds room for its own errors, and together
# they fill the node. Both must still give up tuples. CONTROL=1 deploys one after the other. It may
# pass by chance.

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import CONTROL, Cluster, Harness, main

SPACES = ("a", "b")
PROGRAM = """record Hit(long key, long n) {} record Other(long id) {}
public void define(Rules r) { var ids = r.hashed(Long.class); r.bag(Other.class, ids, Other::id); r.bag(Hit.class, ids, Hit::key)%s; }"""
MERGE = ".merge((a, b) -> { throw new IllegalStateException(); })"


def test(folder):
    with Cluster(folder, nodes=1, heap="64m") as c:
        for space in SPACES:
            if c.deploy(space, PROGRAM % "", 1)[0] != 200:
                raise Harness("a first deploy failed")
            c.write(space, "Other", [{"id": 1}])
            for at in range(0, 220_000, 10_000):
                c.write(space, "Hit", [{"key": n % 8, "n": n} for n in range(at, at + 10_000)])
        with open(c.work + "/P.java", "w") as file:
            file.write(c.source(PROGRAM % MERGE))

        def deploy(space):
            print(c.cli("deploy", "--space", space, "P.java", timeout=40))

        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            list(pool.map(deploy, SPACES))
        time.sleep(5)
        takes = [c.call("POST", f"/v1/spaces/{it}/tuples/Other/take", timeout=20) for it in SPACES]
        print(takes)
        return any(status != 200 for status, _ in takes)


main(test)
