#!/usr/bin/env python3
# flake8: noqa: E731
# Adds a sound block of another kind to a PBF file, which readers are meant to skip. Passes if the
# map loads as before. CONTROL=1 adds an empty block of the usual kind.

import subprocess

from harness import pbf
from harness.maps import CONTROL, judge, load, node, osm, say


def main():
    osm(
        "map.osm",
        {1: (0, 0), 2: (1000, 0), 3: (1000, 500)},
        {1: ([1, 2, 3], {"highway": "residential"})},
    )
    subprocess.run(["osmium", "cat", "map.osm", "-o", "plain.pbf"], check=True)
    data = open("plain.pbf", "rb").read()
    open("more.pbf", "wb").write(
        data + pbf.block("OSMData" if CONTROL else "SpatialIndex", pbf.field(1, b""))
    )
    node()
    counts = lambda said: said.splitlines()[-1].split(" in ")[0]
    plain = counts(load("plain.pbf")[1])
    code, said = load("--space", "other", "more.pbf", must=False)
    say(plain, "|", said)
    if code and "more.pbf:" not in said:
        raise RuntimeError("the load failed for another reason")
    return code or counts(said) != plain


judge(main)
