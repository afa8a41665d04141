#!/usr/bin/env python3
# A feed adds edges while 'load --replace' runs without a file. Passes if all are there afterwards.
# CONTROL=1 adds them before the load.

import time

from harness.services import CONTROL, address, grid, judge, load, ok, say, serve, start, traffic
from harness.spaces import up


def main():
    up(mb=500)
    grid("g", 40)
    load("g.gr", "--partitions", 4)
    serve(0)
    added = []

    def add():
        edge = (1 + len(added), 1600 - len(added))
        ok(0, "/v1/traffic", "%d,%d,1000" % edge)
        added.append(edge)

    for _ in range(10):
        add()
    loader = start("load.log", "meridian", "load", "--cluster", address(), "--replace")
    while not CONTROL and loader.poll() is None and len(added) < 150:
        add()
        time.sleep(0.3)
    if loader.wait(200):
        raise RuntimeError(open("load.log").read())
    say(*open("load.log").readlines()[-3:])
    listed = traffic(0)
    gone = [edge for edge in added if edge not in listed]
    say(
        f"{len(gone)} of {len(added)} acknowledged edges are gone",
        [ok(0, "/v1/route?from=%d&to=%d" % edge)["time"] for edge in gone[:3]],
    )
    return gone


judge(main)
