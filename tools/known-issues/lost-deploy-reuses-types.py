#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# Of six nodes, one voter of the control group misses a deploy that adds the table Salary. All nodes stop, and the other two voters are lost.
# The loss is accepted while nodes 4 to 6 are down. They return, and a deploy adds the table Bonus, which must be empty.
# CONTROL=1: nodes 4 to 6 run when the loss is accepted.
import time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = "record Row(long id) {} record %s(long id) {} public void define(Rules r) { var ids = r.hashed(Long.class); r.table(Row.class, ids, Row::id); %s }"


def adding(name):
    return PROGRAM % (name, "r.table(%s.class, ids, %s::id);" % (name, name))


def test(folder):
    with Cluster(folder, nodes=3, heap="256m") as c:

        def must(r):
            print(r, flush=True)
            if r[0]:
                raise Harness(r)

        rest = [3, 4, 5]
        for i in rest:
            c.n = i + 1
            c.start(i)
            c.up(i)
        c.healthy()
        for space in "first", "s":  # The second space lies on nodes 4 to 6.
            must(c.deploy_cli(space, PROGRAM % ("Unused", ""), "--partitions", "1"))
        time.sleep(3)
        c.kill(2)
        must(c.deploy_cli("s", adding("Salary")))
        c.write("s", "Salary", [{"id": i} for i in range(100)])
        for i in [0, 1] + ([] if CONTROL else rest):
            c.kill(i)
        c.start(2)
        c.up(2)
        time.sleep(2)
        # It may wait for the others, to move replicas there.
        print(c.cli("cluster", "remove", "1", "2", "--accept-data-loss", timeout=25))
        for i in [] if CONTROL else rest:
            c.start(i)
        c.n = 4
        c.healthy(node=2)
        must(c.deploy_cli("s", adding("Bonus")))
        bonuses = c.read("s", "Bonus", node=2)
        print("nobody wrote a Bonus, and there are", len(bonuses))
        return len(bonuses) > 0


main(test)
