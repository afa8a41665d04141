#!/usr/bin/env python3
# A map was loaded by 0.5.0, whose bin folder is $OLD, and the upgrade is not finalized. A release
# drops an incident's road, and the next brings it back. Passes if all lookups meanwhile are
# answered. It can miss the moment by chance. CONTROL=1 puts the incident on a road that stays.

import os

from harness import maps
from harness.maps import CONTROL, PORT, call, judge, load, node, ok, osm, say, serve, start


def street(name: str, first: int) -> str:
    vertices = {i: (100 * i, 0) for i in range(first, 21)}
    return osm(name, vertices, {i: ([i, i + 1], {}) for i in range(first, 20)})


def main() -> bool:
    new, maps.BIN = maps.BIN, os.environ["OLD"]
    old_node = node()
    load(street("whole.osm", 1), "--partitions", 4)
    old_node.terminate()
    old_node.wait(60)
    maps.BIN = new
    node()
    serve()
    ok("/v1/incidents/works", {"edges": [[5, 6] if CONTROL else [1, 2]]}, "PUT")
    load("--replace", street("short.osm", 2))
    words = ["--cluster", f"127.0.0.1:{PORT}", "--replace", "whole.osm"]
    loader = start("load.log", "meridian", "load", *words)
    refusals = []
    while loader.poll() is None:
        status, reply = call("/v1/route?from=10&to=15")
        assert status in (200, 503), reply
        if status == 503:
            refusals.append(reply)
    assert loader.returncode == 0
    say(len(refusals), "lookups were refused", refusals[:1])
    return bool(refusals)


judge(main)
