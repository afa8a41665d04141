#!/usr/bin/env python3
# Old copies ran by mistake, and the machines then rebooted. The original folders now count as old
# copies too, and partitions wait. CONTROL=1 leaves the reboots out.

import os
import shutil
import time

from harness.nodes import (
    CONTROL,
    Node,
    cluster,
    deploy,
    forget_witness,
    healthy,
    join,
    need,
    report,
    rows,
    run,
    say,
    until,
    write,
)


def main():
    n = cluster(5)
    deploy(0, options=("--partitions", 10, "--replicas", 3))
    need(write(0, range(100)), "first write")

    def stop():
        for i in (4, 5):
            n[i].kill()

    def start():
        for i in (4, 5):
            n[i] = Node("n%d" % i, i - 1, *join(5), wait=False)
        for i in (4, 5):
            n[i].wait()

    stop()
    for i in (4, 5):
        shutil.copytree(n[i].folder, n[i].folder + ".copy")
    start()
    need(healthy(0, 5), "healthy")
    need(until(lambda: write(0, range(100, 200)), 20), "second write")
    stop()
    for i in (4, 5):
        os.rename(n[i].folder, n[i].folder + ".own")
        os.rename(n[i].folder + ".copy", n[i].folder)
    start()
    time.sleep(4)
    say(report(0))
    stop()
    for i in (4, 5):
        if not CONTROL:
            forget_witness(n[i].folder)
        shutil.rmtree(n[i].folder)
        os.rename(n[i].folder + ".own", n[i].folder)
    start()
    say("the originals are back")
    found = until(lambda: rows(0), 20)
    say(found and len(found), "rows\n", n[4].tail(5), "\n", report(0))
    return bool(found) and len(found) == 200


run(main)
