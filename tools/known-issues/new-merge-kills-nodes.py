#!/usr/bin/env python3
# flake8: noqa: E741
# A healthy space holds a bag of 1 KB tuples, under 32 MiB a partition, at 85% of its quota. A
# deploy gives the bag a merge. The deploy may be refused, but no node may end and no tuple may
# be lost. CONTROL=1 deploys a change without the merge. It may pass by chance.

import os
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Note(long id, String text) {}
public void define(Rules r) { var notes = r.bag(Note.class, r.hashed(Long.class), Note::id); %s }"""
COUNT = int(os.environ.get("COUNT", 122_000))


def test(folder):
    with Cluster(folder, heap=os.environ.get("HEAP", "256m")) as c:
        if c.deploy_cli("s", PROGRAM % "", "--partitions", os.environ.get("PARTITIONS", "4"))[0]:
            raise Harness("the first deploy failed")
        for i in range(0, COUNT, 2000):
            c.write(
                "s",
                "Note",
                [{"id": j, "text": "x" * 1000} for j in range(i, i + 2000)],
                node=i // 2000 % 3,
            )
        print(c.cli("cluster", "status")[1])
        if not all(c.alive(i) for i in range(3)):
            raise Harness("a node ended before the deploy")
        print(
            "deploy:",
            c.deploy_cli(
                "s",
                PROGRAM
                % ("r.query(Note.class, (q, s) -> 1);" if CONTROL else "notes.merge((a, b) -> b);"),
                timeout=70,
            ),
        )
        end = time.time() + 25
        while time.time() < end and sum(c.alive(i) for i in range(3)) > 1:
            time.sleep(0.5)
        dead = [i for i in range(3) if not c.alive(i)]
        for i in dead:
            print(
                "node %d ended: %s"
                % (
                    i + 1,
                    [
                        l
                        for l in c.log(i).splitlines()
                        if "stopping" in l or "Error" in l or "Exception" in l
                    ][-2:],
                )
            )
        if dead and os.environ.get("RESTART"):
            for again in range(2):
                for i in range(3):
                    if not c.alive(i):
                        c.start(i)
                time.sleep(30)
                print(
                    "30 s after a restart, alive:",
                    [c.alive(i) for i in range(3)],
                    c.call("GET", "/v1/spaces/s/tuples/Note/count", timeout=10),
                )
        if dead:
            return True
        count = c.must("GET", "/v1/spaces/s/tuples/Note/count")["count"]
        print("all nodes live; count:", count)
        return count != COUNT


main(test)
