#!/usr/bin/env python3
# Other files take much of the disk of one node of three. It has more room than it must keep,
# so it stays in service and traffic is saved. An incident on one edge must then still close its
# road. CONTROL=1: there are no other files.

import os
import shutil
import subprocess as sp
import time

from harness import require_isolation
from harness.services import CONTROL, call, grid, healthy, judge, load, node, ok, say, serve

require_isolation()

FREE_BYTES = 120 << 20


def trial() -> bool:
    node(0)
    healthy(1)
    node(1, join=0)
    node(2, join=0)
    healthy(3)
    first, second, third = ["%d,%d" % it for it in list(grid("g", 330, drop=0.2))[:3]]
    load("g.gr", "--coords", "g.co", "--partitions", 16)
    healthy(3)
    serve(0)
    ok(0, "/v1/incidents/before", '{"edges":[[%s]]}' % first, "PUT")
    say(shutil.disk_usage("n2"))
    with open("n2/other", "wb") as other:
        while not CONTROL and shutil.disk_usage("n2").free > FREE_BYTES:
            other.write(bytes(1 << 20))
    time.sleep(10)
    statuses = []
    for i in range(10):
        ok(0, "/v1/traffic", f"{second},{7000 + i}")
        status, reply = call(0, "/v1/incidents/crash", '{"edges":[[%s]]}' % third, "PUT")
        say("traffic is saved; the incident:", status, reply)
        statuses.append(status)
        time.sleep(3)
    cluster = ok(-39, "/v1/cluster")
    say("healthy:", cluster["healthy"], cluster["problems"], shutil.disk_usage("n2"))
    return 200 not in statuses


def main() -> bool:
    os.mkdir("n2")
    sp.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", "n2"], check=True)
    try:
        return trial()
    finally:
        sp.run(["umount", "-l", "n2"])


judge(main)
