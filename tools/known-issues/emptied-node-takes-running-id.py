#!/usr/bin/env python3
# flake8: noqa: E501
# Node 3 loses its disk, and returns at the address of node 2, which runs on its own folder at the
# address of node 3. Passes if nodes 1 and 2 then serve every confirmed row. CONTROL=1 keeps the
# addresses. ACCEPT=1 goes on to accept the loss.

import os
import shutil
import time

from harness.nodes import (
    CONTROL,
    Node,
    address,
    command,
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
    n = {1: Node("n1", 0, "--create")}
    for i in (2, 3):
        n[i] = Node("n%d" % i, i - 1, *join(3))
    need(healthy(0, 3, 90), "not healthy")
    deploy(0, options=("--partitions", 6))
    need(healthy(0, 3, 60), "not healthy")
    need(write(0, range(60)), "write")
    n[1].kill()
    need(until(lambda: write(1, range(60, 120)), 30), "write")
    n[2].kill()
    n[3].kill()
    shutil.rmtree(n[3].folder)
    kept, emptied = (1, 2) if CONTROL else (2, 1)
    n[2] = Node("n2", kept, *join(3))
    need(n[2].id() == 2, "node 2 did not return")
    n[3] = Node("n3", emptied, *join(3), wait=False)
    until(n[3].id, 15)
    say("the intact folder runs as node", n[2].id(), "and the empty one as node", n[3].id())
    n[1] = Node("n1", 0, *join(3))

    def whole():
        return len(rows(0) or ()) == 120

    if until(whole, 20):
        return True
    say(report(0))
    say("the intact node is alive:", n[2].alive(), n[2].tail(1))
    say(
        "the operator now goes by the manual: each node at its old address, and the third on an empty folder"
    )
    n[3].kill()
    n[2].kill()
    shutil.rmtree(n[3].folder)
    n[2] = Node("n2", 1, *join(3))
    n[3] = Node("n3", 2, *join(3), wait=False)
    mended = until(whole, 15)
    say("all rows are back:", mended, "; the intact node is alive:", n[2].alive(), n[2].tail(1))
    if not mended and os.environ.get("ACCEPT"):
        n[2].kill()
        shutil.rmtree(n[2].folder)
        n[2] = Node("n2", 1, *join(3))
        time.sleep(3)
        say(report(0))
        say(command("cluster", "accept-data-loss", "--cluster", address(0)))
        say(len(until(lambda: rows(0), 20) or ()), "of 120 confirmed rows remain")
    return False


run(main)
