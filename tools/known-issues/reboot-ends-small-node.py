#!/usr/bin/env python3
# A space has outgrown the smallest of three nodes, which has withdrawn. Then all three lose power,
# and start again under a supervisor. No node may run out of memory, and the space must serve again.
# CONTROL=1 gives the third node as much heap as the others.

import glob
import os
import time

from harness.small_heaps import (
    CONTROL,
    call,
    dead,
    end,
    has_all,
    kill,
    last_words,
    out_of_memory,
    outgrown,
    say,
    short,
    start,
)

others = set(glob.glob("/dev/shm/blackboard-*/*"))
others and end(2, "this needs a /dev/shm of its own")
heaps = outgrown(500 if CONTROL else 96)
kill(0, 1, 2)
for witness in glob.glob("/dev/shm/blackboard-*/*"):
    os.remove(witness)  # as a reboot does
for n in range(3):
    start(n, heaps[n])
deaths, good, limit = 0, 0, time.time() + 60
while time.time() < limit and good < 10:
    for n in dead():
        deaths += 1
        start(n, heaps[n])
    time.sleep(1)
    good = good + 1 if has_all() else 0
say(
    deaths,
    "deaths;",
    "the space serves"
    if good
    else "the space does not serve: " + short(call(0, "GET", "/v1/spaces/s/tuples/Doc/count")),
)
if out_of_memory("n2.log"):
    end(1, "BUG:", last_words(2))
end(0 if good and not deaths else 2, "no node ran out of memory")
