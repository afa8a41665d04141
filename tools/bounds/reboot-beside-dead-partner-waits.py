#!/usr/bin/env python3
# One node of three dies, and the machine of a second crashes and returns with its whole disk. That
# cannot be told from an old copy, so the two wait, and serve every row once the third is back.
# CONTROL=1 ends only its process, and then they serve at once.

import time

from harness.nodes import CONTROL, Node, cluster, deploy, forget_witness, healthy, join, need
from harness.nodes import report, rows, run, say, until, write


def main() -> bool:
    nodes = cluster(3)
    deploy(0)
    need(healthy(0, 3), "not healthy")
    time.sleep(3)
    nodes[3].kill()
    need(until(lambda: write(0, range(100)), 40), "a write failed")
    nodes[2].kill()
    if not CONTROL:
        forget_witness(nodes[2].folder)
    nodes[2] = Node("n2", 1, *join(3))
    found = until(lambda: rows(0), 35)
    say(report(0, 1))
    need(nodes[1].alive() and nodes[2].alive(), "a node has stopped")
    if not CONTROL:
        if found is not None:
            return False
        nodes[3] = Node("n3", 2, *join(3))
        found = until(lambda: rows(0), 60)
    return found is not None and len(found) == 100


run(main)
