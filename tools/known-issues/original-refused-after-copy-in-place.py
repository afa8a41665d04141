#!/usr/bin/env python3
# Old copies are put into two data folders in place, so that `lock` stays, as with rsync. They only
# wait. With no reboot, the originals' files then count as old too, and partitions wait for good.
# CONTROL=1 exchanges `lock` as well.

import os
import shutil
import time

from harness.nodes import (
    CONTROL,
    Node,
    cluster,
    deploy,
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


def swap(one, other):
    os.mkdir(one + ".aside")
    for source, target in ((one, one + ".aside"), (other, one), (one + ".aside", other)):
        for name in set(os.listdir(source)) - (set() if CONTROL else {"lock"}):
            os.rename(os.path.join(source, name), os.path.join(target, name))
    os.rmdir(one + ".aside")


def main():
    n = cluster(3)
    folders = [n[2].folder, n[3].folder]
    deploy(0, options=("--partitions", 2))
    need(write(0, range(100)), "first write")

    def restart(meanwhile):
        for i in (2, 3):
            n[i].kill()
        for folder in folders:
            meanwhile(folder, folder + ".copy")
        for i in (2, 3):
            n[i] = Node("n%d" % i, i - 1, *join(3), wait=False)
        for i in (2, 3):
            n[i].wait()

    restart(shutil.copytree)
    need(healthy(0, 3), "healthy")
    need(until(lambda: write(0, range(100, 200)), 20), "second write")
    restart(swap)
    time.sleep(4)
    say(report(0))
    need(rows(0) is None, "the copies do not wait")
    restart(swap)
    found = until(lambda: rows(0), 20)
    say("the originals are back:", found and len(found), "rows\n", n[2].tail(5), "\n", report(0))
    return bool(found) and len(found) == 200


run(main)
