#!/usr/bin/env python3
# A space has outgrown the smallest of three nodes, which has withdrawn. Both large nodes are
# killed; one starts at once, the other 25 s later. The small node must not run out of memory.
# CONTROL=1 leaves the first large node running.


from harness.small_heaps import (
    CONTROL,
    dead,
    end,
    has_all,
    judge_nodes,
    kill,
    outgrown,
    start,
    until,
)

heaps = outgrown(96)
kill(1)
if not CONTROL:
    kill(0)
    start(0, heaps[0])
until(25, lambda: 2 in dead())
start(1, heaps[1])
served = until(60, has_all)
judge_nodes()
end(0 if served else 2, "no node ended")
