#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Kills node 5 of five (HOW=drain drains it) while nodes 3 and 4 cannot reach each other. Needs nft.
# CONTROL=1 cuts nothing.
# It can pass by chance.

import os
import subprocess
import time

from harness.nodes import (
    CONTROL,
    Node,
    PORT,
    addresses,
    command,
    deploy,
    healthy,
    join,
    need,
    report,
    run,
    say,
    status,
    until,
    write,
)

HOW = os.environ.get("HOW", "kill")


def nft(rule):
    need(subprocess.call(["nft", rule]) == 0, "nft")


def holders():
    return [p["replicas"] for p in status(0)["spaces"][0]["partitions"]]


def main():
    need(
        [
            name
            for _, name in __import__("socket").if_nameindex()
            if name.startswith(("eth", "en", "wl"))
        ]
        == [],
        "needs its own network namespace",
    )
    n = {
        i: Node(
            "n%d" % i, i - 1, "--id", i, *join(5), "--rebuild-after", 5, wait=False, gid=5000 + i
        )
        for i in range(1, 6)
    }
    everyone = addresses(*range(5))
    need(
        until(lambda: command("cluster", "create", "--cluster", everyone)[0] == 0, 90),
        "cluster create",
    )
    need(healthy(0, 5, 90), "not healthy")
    time.sleep(3)
    deploy(0)
    need(healthy(0, 5), "not healthy")
    time.sleep(5)
    need(write(0, range(500)), "first write")
    if not CONTROL:
        nft("add table inet cuts; add chain inet cuts out { type filter hook output priority 0; }")
        for p, q in ((3, 4), (4, 3)):
            nft(
                "add rule inet cuts out meta skgid %d tcp dport %d drop"
                % (5000 + p, PORT + 2 * (q - 1))
            )
        need(until(lambda: status(0).get("links"), 30), "status does not name the cut")
        time.sleep(5)
    # Those on nodes 3, 4 and 5 rightly wait once node 5 is dead: they have no two nodes that reach each other.
    excused = [i for i, nodes in enumerate(holders()) if set(nodes) == {3, 4, 5} and HOW != "drain"]
    if HOW == "drain":
        say(command("cluster", "drain", "--cluster", everyone, 5, timeout=70))
    else:
        n[5].kill()
    left = lambda: [
        i
        for i, nodes in enumerate(holders())
        if i not in excused and (5 in nodes or len(nodes) < 3)
    ]
    until(lambda: not left(), 5 if HOW == "drain" else 80, 1)
    say(report(0, 1, 2, 3))
    say("partitions that have not replaced node 5:", left())
    need(all(n[i].alive() for i in range(1, 5)), "a node has stopped")
    return not left()


run(main)
