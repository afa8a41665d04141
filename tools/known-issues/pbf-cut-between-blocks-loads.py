#!/usr/bin/env python3
# A map is replaced by its own PBF file without the last block, which holds a turn ban. The format
# has no end mark, so only the served map shows the loss. Passes if the loader refuses the file, or
# says more of restrictions than it did of the whole file. CONTROL=1 leaves the file whole.

import subprocess
from pathlib import Path

from harness import pbf
from harness.maps import CONTROL, judge, load, ok, osm, say, up


def turns_left() -> bool:
    return ok("/v1/route?from=1&to=3&path=true")["path"] == [1, 2, 3]


def main() -> bool:
    nodes = {1: (0, -200), 2: (0, 0), 3: (-200, 0), 4: (0, 200), 5: (-200, 200)}
    ways = {1: ([1, 2], {}), 2: ([2, 3], {}), 3: ([2, 4, 5, 3], {})}
    osm("map.osm", nodes, ways, [("no_left_turn", 1, 2, 2)])
    subprocess.run(["osmium", "cat", "map.osm", "-o", "whole.pbf"], check=True)
    whole = Path("whole.pbf").read_bytes()
    last_block = whole.rindex(pbf.field(1, b"OSMData")) - 4
    Path("next.pbf").write_bytes(whole if CONTROL else whole[:last_block])
    before = up("whole.pbf")
    if turns_left():
        raise RuntimeError("the whole map does not ban the turn")
    code, said = load("--replace", "next.pbf", must=CONTROL)
    say(said)
    if code and "next.pbf:" not in said and "restriction" not in said:
        raise RuntimeError("the load failed for another reason")
    warned = any(said.lower().count(w) > before.lower().count(w) for w in ("warn", "restriction"))
    return not code and not warned and turns_left()


judge(main)
