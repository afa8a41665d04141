#!/usr/bin/env python3
# flake8: noqa: E741
# An incident closes an edge. The next map gives its two ids to a road 8 km away. Passes if the
# loader's report agrees with the new map: open if it says "Not carried over", else closed.
# CONTROL=1 closes the edge by a row.


from harness.services import CONTROL, judge, load, ok, osm, say, serve
from harness.spaces import up


def main():
    up()
    for name, east in ("a.osm", 7), ("b.osm", 7.1):
        osm(name, {i: (east + i / 1000, 45) for i in (1, 2, 3)}, {1: ([1, 2, 3], {})})
    load("a.osm", "--partitions", 2)
    serve(0)
    if CONTROL:
        ok(0, "/v1/traffic", "1,2,closed\n")
    else:
        ok(0, "/v1/incidents/crash", '{"edges":[[1,2]]}', "PUT")
    said = [l for l in load("--replace", "b.osm")[1].splitlines() if "carried over" in l]
    route = ok(0, "/v1/route?from=1&to=3")
    say(said, route)
    return bool(said) != route["reachable"]


judge(main)
