#!/usr/bin/env python3
# An old copy of one of three folders is put back, and no confirmed row is lost. CONTROL=1 puts old
# copies back on two, which passes for a reboot.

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
    n = cluster(3)
    deploy(0)
    need(healthy(0, 3), "not healthy")
    time.sleep(3)
    need(write(0, range(100)), "first write")
    time.sleep(1)
    for i in (1, 2):
        n[i].pause()
        shutil.copytree(n[i].folder, n[i].folder + ".copy")
        n[i].resume()
    n[3].kill()
    need(until(lambda: write(0, range(100, 200)), 40), "second write")
    say("nodes 1 and 2 were snapshotted; node 3 died; they then acknowledged rows 100 to 199")
    for i in (1, 2):
        n[i].kill()
        forget_witness(n[i].folder)
        if i == 1 or CONTROL:
            shutil.rmtree(n[i].folder)
            os.rename(n[i].folder + ".copy", n[i].folder)
    for i in n:
        n[i] = Node("n%d" % i, i - 1, *join(3), wait=False)
    for i in n:
        n[i].wait()
    found = until(lambda: rows(2), 30)
    say(report(0, 1, 2))
    if found is None:
        need(CONTROL and all(each.alive() for each in n.values()), "no read")
        say("the partitions wait")
        return True
    say("%d of 200 acknowledged rows" % len(found))
    return len(found) == 200


run(main)
