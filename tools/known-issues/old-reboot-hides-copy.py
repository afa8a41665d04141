#!/usr/bin/env python3
# A lone node's folder is copied, and its machine reboots under 0.5.0, whose bin folder is $OLD.
# After an upgrade and more writes, the copy is put back. CONTROL=1 upgrades with the reboot.

import os
import shutil

from harness import nodes
from harness.nodes import BIN, CONTROL, Node, deploy, need, rows, run, say, until, write

OLD = os.environ["OLD"]


def start(release: str, *options: str) -> Node:
    nodes.BIN = release
    return Node("n", 0, *options)


def main() -> bool:
    node = start(OLD, "--create")
    need(nodes.healthy(0, 1), "not healthy")
    deploy(0, options=("--partitions", 2))
    need(write(0, range(100)), "first write")
    node.stop()
    shutil.copytree(node.folder, node.folder + ".copy")
    nodes.forget_witness(node.folder)
    node = start(BIN if CONTROL else OLD)
    need(until(lambda: rows(0), 30), "no read after the reboot")
    node.stop()
    node = start(BIN)
    need(until(lambda: write(0, range(100, 200)), 30), "second write")
    node.stop()
    shutil.rmtree(node.folder)
    os.rename(node.folder + ".copy", node.folder)
    node = start(BIN)
    found = until(lambda: not node.alive() or rows(0), 20)
    say(node.tail(2))
    if not node.alive():
        return need("lost data" in node.tail(), "it stopped for another reason")
    say(found and len(found), "of 200 confirmed rows")
    return found is None or len(found) == 200


run(main)
