#!/usr/bin/env python3
# The power fails under 0.5.0, whose bin folder is $OLD, while node 3 is down. A bit flips in node
# 1's last writes, and node 2 never returns. Passes if this release then asks for consent to a loss,
# or has every confirmed row. CONTROL=1 upgrades before the power cut.

import os
import shutil
import subprocess
from pathlib import Path

from harness import nodes
from harness.nodes import BIN, CONTROL, WORK, Node, join, need, rows, run, say, until, write

SHIM, DURABLE = f"{WORK}/durable.so", f"{WORK}/durable"


def damage(folder: str) -> None:
    log = next(it for it in sorted(Path(folder).glob("log-*")) if b"LATER" in it.read_bytes())
    with open(log, "r+b") as file:
        file.seek(file.read().find(b"LATER"))
        file.write(b"M")


def main() -> bool:
    source = Path(nodes.__file__).with_name("durable.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", SHIM, source, "-ldl"], check=True)
    nodes.BIN = os.environ["OLD"]
    n = nodes.cluster(3)
    nodes.deploy(0, options=("--partitions", 3))
    n[1].stop()
    if CONTROL:
        nodes.BIN = BIN
    n[1] = Node("n1", 0, *join(3), env={"LD_PRELOAD": SHIM, "DURABLE": DURABLE})
    need(nodes.healthy(0, 3), "not healthy")
    n[3].kill()
    need(until(lambda: write(0, range(100)), 40), "no write without node 3")
    for first in range(100, 200, 10):
        need(write(0, range(first, first + 10), "LATER"), "a later write")
    n[1].process.kill()
    for node in n[2], n[1], n[3]:
        node.kill()
        nodes.forget_witness(node.folder)
    shutil.copyfile(DURABLE, n[1].folder + "/synced")
    damage(n[1].folder)

    nodes.BIN = BIN
    for i in 1, 3:
        Node(f"n{i}", i - 1, *join(3))

    def remove() -> tuple[int, str] | None:
        words = ["cluster", "remove", "--cluster", nodes.addresses(0, 2), 2, "--no-disk-restored"]
        code, said = nodes.command(*words)
        say("remove:", code, said)
        return (code, said) if code == 0 or "--accept-data-loss" in said else None

    if need(until(remove, 30, gap=3), "the removal failed")[0]:
        return True
    found = need(until(lambda: rows(2), 30), "no read")
    say(len(found), "of 200 confirmed rows")
    return len(found) == 200


run(main)
