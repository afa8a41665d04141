#!/usr/bin/env python3
# can-stop is asked about a leader whose two followers cannot reach each other. Needs nft. CONTROL=1
# leaves the trigger out.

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

COUNT = int(os.environ.get("COUNT", 6))


def nft(rule):
    need(subprocess.call(["nft", rule]) == 0, "nft")


def main():
    n = {
        i: Node("n%d" % i, i - 1, "--id", i, *join(COUNT), wait=False, gid=5000 + i)
        for i in range(1, COUNT + 1)
    }
    everyone = addresses(*range(COUNT))
    need(
        until(lambda: command("cluster", "create", "--cluster", everyone)[0] == 0, 90),
        "cluster create",
    )
    need(healthy(0, COUNT, 90), "not healthy")
    time.sleep(3)
    deploy(0)
    need(healthy(0, COUNT), "not healthy")
    time.sleep(8)
    need(write(0, range(500)), "first write")
    parts = status(0)["spaces"][0]["partitions"]
    say([(p["leader"], p["replicas"]) for p in parts])
    nft("add table inet cuts; add chain inet cuts out { type filter hook output priority 0; }")
    for part in parts[:4]:
        leader = part["leader"]
        a, b = (i for i in part["replicas"] if i != leader)
        if any(
            set(p["replicas"]) == set(part["replicas"]) and p["leader"] != leader for p in parts
        ):
            continue
        nft("flush chain inet cuts out")
        if not CONTROL:
            for p, q in ((a, b), (b, a)):
                nft(
                    "add rule inet cuts out meta skgid %d tcp dport %d drop"
                    % (5000 + p, PORT + 2 * (q - 1))
                )
            need(until(lambda: status(leader - 1).get("links"), 30), "status does not name the cut")
            time.sleep(5)
        need(until(lambda: write(leader - 1, range(500)), 30), "write beside the cut")
        code, said = command("cluster", "can-stop", "--cluster", everyone, leader)
        say("cut between nodes %d and %d: %s; can-stop %d: %s" % (a, b, not CONTROL, leader, said))
        if code == 0:
            break
    else:
        need("code" in locals() and not CONTROL, "no partition suits")
        return True
    say(report(*range(COUNT)))
    n[leader].stop()
    other = next(i for i in n if i not in part["replicas"]) - 1
    served = until(lambda: write(other, range(500)), 50)
    say(report(*range(COUNT)))
    say("writes go on" if served else "no write was acknowledged for 50 s")
    return served


run(main)
