#!/usr/bin/env python3
# flake8: noqa: E501
# Two added segments lead from one island's open road, by way of another island, into the first
# one's zone. Trips along that road must still go round the zone. CONTROL=1 adds only the first.

import os
import subprocess

from harness.cluster import CONTROL, Cluster, Harness, main

MAINLAND = list(range(100, 120))
NODES = {
    1: (0, 0),
    2: (1, 0),
    3: (1, 20),
    4: (5, 0),
    5: (6, 0),
    10: (3, 0),
    20: (2, -9),
    21: (3, -9),
}
NODES.update({node: (node, 50) for node in MAINLAND})
WAYS = [(MAINLAND, "yes"), ([1, 2, 3, 4, 5], "yes"), ([2, 10, 4], "destination"), ([20, 21], "yes")]


def write_map(path):
    with open(path, "w") as out:
        out.write("<osm version='0.6'>")
        for node, (east, north) in NODES.items():
            out.write(f"<node id='{node}' lon='{east / 1000}' lat='{north / 1000}'/>")
        for way, (nodes, access) in enumerate(WAYS, 1):
            out.write(f"<way id='{way}'>" + "".join(f"<nd ref='{node}'/>" for node in nodes))
            out.write(f"<tag k='highway' v='road'/><tag k='access' v='{access}'/></way>")
        out.write("</osm>")


def test(folder):
    with Cluster(folder, nodes=1) as c:
        meridian, env = os.path.join(os.path.abspath(folder), "meridian"), c.env("600m")
        write_map(f"{c.work}/map.osm")
        subprocess.run(
            [meridian, "load", "--cluster", c.seeds, f"{c.work}/map.osm"], env=env, check=True
        )
        # The service listens where a second node would, so that the cluster's calls reach it.
        serve = ["serve", "--cluster", c.seeds, "--port", str(c.port + 3), "--warm-up", "1"]
        c.procs[1] = subprocess.Popen([meridian, *serve], env=env)
        c.until("the service", lambda: c.call("GET", "/ready", node=1)[0] == 200)
        c.must(
            "POST", "/v1/traffic?add=true", "2,20,1\n" + ("" if CONTROL else "21,10,1\n"), node=1
        )
        path = c.must("GET", "/v1/route?from=1&to=5&path=true", node=1).get("path")
        print(path)
        if not path:
            raise Harness("the trip has no route")
        return 10 in path


main(test)
