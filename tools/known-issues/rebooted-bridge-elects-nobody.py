#!/usr/bin/env python3
# One link of three is cut, and the node that reaches both others reboots. Needs nft. CONTROL=1
# leaves the trigger out.

import subprocess
import threading
import time

from harness.nodes import (
    CONTROL,
    Node,
    PORT,
    addresses,
    command,
    deploy,
    forget_witness,
    healthy,
    join,
    need,
    report,
    run,
    say,
    until,
    write,
)


def nft(rule):
    need(subprocess.call(["nft", rule]) == 0, "nft")


def main():
    def start(i):
        n[i] = Node("n%d" % i, i - 1, "--id", i, *join(3), wait=False, gid=5000 + i)

    n = {}
    for i in (1, 2, 3):
        start(i)
    need(
        until(lambda: command("cluster", "create", "--cluster", addresses(0, 1, 2))[0] == 0, 90),
        "cluster create",
    )
    need(healthy(0, 3, 90), "not healthy")
    deploy(0)
    need(healthy(0, 3), "not healthy")
    time.sleep(3)
    nft("add table inet cuts; add chain inet cuts out { type filter hook output priority 0; }")
    for p, q in ((2, 3), (3, 2)):
        nft(
            "add rule inet cuts out meta skgid %d tcp dport %d drop"
            % (5000 + p, PORT + 2 * (q - 1))
        )
    time.sleep(4)
    need(until(lambda: write(1, range(200)), 30), "write beside the cut")
    say(
        "the link between nodes 2 and 3 is cut, and writes go on; node 1 now crashes during a write"
    )
    n[1].pause()
    threading.Thread(target=lambda: write(1, range(200), "in flight"), daemon=True).start()
    time.sleep(1)
    n[1].kill()
    if not CONTROL:
        forget_witness(n[1].folder)
    start(1)
    n[1].wait()
    served = until(lambda: write(0, range(200), "later"), 45)
    say(report(0, 1, 2))
    need(all(each.alive() for each in n.values()), "a node has stopped")
    if not served:
        nft("flush chain inet cuts out")
        need(until(lambda: write(0, range(200), "later"), 40), "no write after the link is mended")
        say("no write was acknowledged until the link was mended")
    return served


run(main)
