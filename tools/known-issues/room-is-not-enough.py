#!/usr/bin/env python3
# A small node has withdrawn, and a large one reboots and recovers. Later the other large one dies,
# and the operator gives the small one room. Two live nodes, one with a whole copy, must then serve.
# CONTROL=1 restarts the large node without a reboot.

import glob
import os
import time

from harness.small_heaps import (
    CONTROL,
    NODES,
    WITNESSES,
    call,
    dead,
    end,
    has_all,
    judge_nodes,
    kill,
    outgrown,
    start,
    until,
)

glob.glob("/dev/shm/blackboard-*/*") and end(2, "this needs a /dev/shm of its own")
heaps = outgrown(96)
kill(1)
if not CONTROL:
    for witness in WITNESSES[1] - WITNESSES[0] or end(2, "found no witness"):
        os.remove(witness)  # as a reboot does
start(1, heaps[1])
until(60, has_all) or end(2, "no recovery from the first fault")
time.sleep(10)
judge_nodes()
kill(0)
NODES[2].terminate()
NODES[2].wait(60)
start(2, 500)
last = []
if until(
    60,
    lambda: last.append(call(1, "GET", "/v1/spaces/s/tuples/Doc/count", timeout=12))
    or last[-1] == (200, {"count": 17000}),
):
    end(0, "the space serves")
end(1 if dead() == [0] and last[-1][0] == 503 else 2, "BUG: after 60 s:", last[-1])
