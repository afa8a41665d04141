#!/usr/bin/env python3
# Two disks are emptied after a rebuild, and the loss is accepted before the fourth node is back.
# CONTROL=1 leaves the trigger out.

import shutil
import time

from harness.nodes import (
    CONTROL,
    Node,
    addresses,
    command,
    deploy,
    healthy,
    join,
    need,
    report,
    rows,
    run,
    say,
    status,
    until,
    write,
)

SOON = ("--rebuild-after", 4)


def accept():
    code, said = command("cluster", "accept-data-loss", "--cluster", addresses(0, 1, 2), timeout=70)
    say("accept-data-loss:", code, said)
    return code == 0


def main():
    def start(i, wait=True):
        n[i] = Node("n%d" % i, i - 1, "--id", i, *join(4), *SOON, wait=wait)

    n = {1: Node("n1", 0, "--create", *SOON)}
    start(2)
    start(3)
    need(healthy(0, 3), "not healthy")
    start(4)
    need(healthy(0, 4), "not healthy")
    time.sleep(3)
    deploy(0)
    need(write(0, range(100)), "write")
    time.sleep(2)
    n[3].kill()
    need(healthy(0, 3, 60), "no rebuild")
    time.sleep(3)
    say("node 3 died, and its replicas were rebuilt")
    for i in (1, 2, 4):
        n[i].kill()
    for i in (1, 2):
        shutil.rmtree(n[i].folder)
    early = (1, 2, 3, 4) if CONTROL else (1, 2, 3)
    for i in early:
        start(i, False)
    need(
        until(
            lambda: "the control group" in report(2) and "cluster accept-data-loss" in report(2), 40
        ),
        "nothing asks for a word",
    )
    time.sleep(2)
    need(accept(), "accept-data-loss")
    if not CONTROL:
        start(4)
    for _ in range(3):
        if until(lambda: status(2).get("available"), 7):
            return until(lambda: rows(2), 30) is not None
        accept()
    say(report(2))
    need(all(each.alive() for each in n.values()), "a node has stopped")
    return bool(status(2).get("available"))


run(main)
