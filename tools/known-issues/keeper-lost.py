#!/usr/bin/env python3
# A node dies, a second is stopped cleanly, the third is lost, and the first two return. CONTROL=1
# leaves the trigger out.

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


def main():
    n = cluster(3)
    deploy(0)
    need(healthy(0, 3), "not healthy")
    time.sleep(3)
    n[3].kill()
    need(until(lambda: write(0, range(100)), 40), "write")
    time.sleep(1)
    if CONTROL:
        n[2].kill()
    else:
        n[2].stop()
    say("node 3 died; node 2 was then stopped:", n[2].tail(1))
    n[1].kill()
    say("node 1 is lost; nodes 2 and 3 return, with no reboot")
    for i in (2, 3):
        n[i] = Node("n%d" % i, i - 1, *join(3), wait=False)
    for i in (2, 3):
        n[i].wait()
    found = until(lambda: rows(1), 35)
    say(report(1, 2))
    need(n[2].alive() and n[3].alive(), "a node has stopped")
    return found is not None and len(found) == 100


run(main)
