#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A program that the deployer can load and the small nodes cannot is deployed; it needs no hold.
# The deploy may be refused or wait, but "the old revision goes on" (model § Changing), so HTTP
# writes and reads must work. CONTROL=1: the new program loads.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Add(long id) {} record Sum(long id, long n) {} static final long[] T = new long[%d];
public void define(Rules r) { var ids = r.ranged(20); var sums = r.table(Sum.class, ids, Sum::id);
  r.rule("add", r.bag(Add.class, ids, Add::id)).with(sums.slot()).fire((a, s, out) -> s.set(new Sum(a.id(), s.orElse(new Sum(0, 0)).n() + 1 + T[0]))); }"""


def test(folder):
    Cluster.command_heap = "1500m"
    with Cluster(folder, heap="256m") as c:
        if c.deploy_cli("s", PROGRAM % 1, "--partitions", "4")[0]:
            raise Harness("the first deploy failed")
        c.write("s", "Add", [{"id": 1}])
        c.finish("s")
        print("deploy:", c.deploy_cli("s", PROGRAM % (2 if CONTROL else 12000000)))
        time.sleep(2)
        replies = [
            c.call("POST", "/v1/spaces/s/tuples/Add", [{"id": 1}]),
            c.call("GET", "/v1/spaces/s/tuples/Sum?id=1"),
        ]
        print("HTTP write and read:", replies)
        print("the command, with a larger heap:", c.cli("write", "--space", "s", "Add", '{"id":1}'))
        return any(s != 200 for s, _ in replies)


main(test)
