"""A small map beside a mainland, loaded into Meridian and served."""

import os
import subprocess

from harness.cluster import Harness

MAINLAND = list(range(100, 120))


def write_map(path, nodes, ways):
    with open(path, "w") as out:
        out.write("<osm version='0.6'>")
        for node, (east, north) in (nodes | {node: (node, 50) for node in MAINLAND}).items():
            out.write(f"<node id='{node}' lon='{east / 1000}' lat='{north / 1000}'/>")
        for way, (refs, tag) in enumerate([(MAINLAND, "access=yes"), *ways], 1):
            key, value = tag.split("=")
            out.write(f"<way id='{way}'>" + "".join(f"<nd ref='{ref}'/>" for ref in refs))
            out.write(f"<tag k='highway' v='road'/><tag k='{key}' v='{value}'/></way>")
        out.write("</osm>")


def serve_map(c, folder, nodes, ways):
    meridian, env = os.path.join(os.path.abspath(folder), "meridian"), c.env("600m")
    path = f"{c.work}/map.osm"
    write_map(path, nodes, ways)
    subprocess.run([meridian, "load", "--cluster", c.seeds, path], env=env, check=True)
    # The service listens where a second node would, so that the cluster's calls reach it.
    serve = ["serve", "--cluster", c.seeds, "--port", str(c.port + 3), "--warm-up", "1"]
    c.procs[1] = subprocess.Popen([meridian, *serve], env=env)
    c.until("the service", lambda: c.call("GET", "/ready", node=1)[0] == 200)


def route(c, start, end):
    path = c.must("GET", f"/v1/route?from={start}&to={end}&path=true", node=1).get("path")
    print(path)
    if not path:
        raise Harness("the trip has no route")
    return path
