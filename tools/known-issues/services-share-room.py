#!/usr/bin/env python3
# flake8: noqa: E501
# Nine services each take as many far edges as the node has room for, all for one run, which a paused
# rule keeps open. That run must finish. CONTROL=1 sends only the first service's edges.

import os
import random
import subprocess

from harness.cluster import CONTROL, Cluster, Harness, main

SIDE = 220
SERVICES = [1] if CONTROL else range(1, 10)
DICE = random.Random(1)


def write_grid(path):
    with open(path, "w") as out:
        for one in range(SIDE * SIDE):
            for other in [one + 1] * (one % SIDE < SIDE - 1) + [one + SIDE] * (
                one < SIDE * (SIDE - 1)
            ):
                weight = DICE.randrange(100, 1000)
                out.write(f"a {one} {other} {weight}\na {other} {one} {weight}\n")


def far_edges(count):
    return "".join("%d,%d,5000\n" % tuple(DICE.sample(range(SIDE * SIDE), 2)) for _ in range(count))


def test(folder):
    with Cluster(folder, nodes=1, heap="256m") as c:
        meridian, env = os.path.join(os.path.abspath(folder), "meridian"), c.env("400m")
        write_grid(f"{c.work}/grid.gr")
        load = ["load", "--cluster", c.seeds, "--partitions", "4", f"{c.work}/grid.gr"]
        subprocess.run([meridian, *load], env=env, check=True)
        for i in SERVICES:
            # A service listens where a further node would, so that the cluster's calls reach it.
            serve = [
                "serve",
                "--cluster",
                c.seeds,
                "--port",
                str(c.port + 2 * i + 1),
                "--warm-up",
                "1",
            ]
            c.procs[i] = subprocess.Popen([meridian, *serve], env=env)
        for i in SERVICES:
            c.until("a service", lambda i=i: c.call("GET", "/ready", node=i)[0] == 200)
        print(c.cli("pause", "--space", "meridian", "repair cell"))
        count = 4000
        for i in SERVICES:
            while (
                status := c.call("POST", "/v1/traffic", far_edges(count), node=i)[0]
            ) == 413 and count:
                count = count * 4 // 5
            print("service", i, "answers", status, "to", count, "edges")
            if i == 1 and status != 200:
                raise Harness("the first service takes no edges")
        print(c.cli("resume", "--space", "meridian", "repair cell"))
        route = c.call("GET", "/v1/route?from=1&to=50&wait_ms=25000", node=1)
        print(route, c.log(0)[-1500:])
        return route[0] != 200


main(test)
