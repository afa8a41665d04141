#!/usr/bin/env python3
# A cluster shrinks to one node, which moves to another machine and grows there. Its old folder is
# then started on the first machine with `--join`, while the members are out of reach, and serves
# nothing. A machine is here a folder of witnesses. CONTROL=1 leaves `--join` out.

import os
import shutil

from harness import nodes, require_isolation
from harness.nodes import CONTROL, Node, deploy, healthy, need, rows, run, say, until, write


def main() -> bool:
    require_isolation()
    first = Node("first", 0, "--create")
    need(healthy(0, 1), "not healthy")
    Node("passing", 4, "--join", nodes.address(0))
    need(healthy(0, 2), "the second node has not joined")
    need(nodes.command("cluster", "drain", "--cluster", nodes.address(0), 2)[0] == 0, "the drain")
    deploy(0, options=("--partitions", 2))
    need(write(0, range(100)), "first write")
    first.stop()
    shutil.copytree(first.folder, os.path.join(nodes.WORK, "moved"))
    witnesses = os.path.dirname(nodes.witness(first.folder))
    os.rename(witnesses, witnesses + ".first")
    members = [Node("moved", 1)]
    need(healthy(1, 1), "not healthy after the move")
    for slot in (2, 3):
        members.append(Node(f"n{slot}", slot, "--join", nodes.address(1)))
    need(healthy(1, 3), "it did not grow")
    need(until(lambda: write(1, range(100, 200)), 30), "second write")
    os.rename(witnesses, witnesses + ".second")
    os.rename(witnesses + ".first", witnesses)
    for member in members:
        member.pause()
    first = Node("first", 0, *(() if CONTROL else nodes.join(4)), wait=False)
    found = until(lambda: not first.alive() or rows(0), 30)
    say(first.tail(2))
    if not first.alive():
        return need("copy" in first.tail(), "it stopped for another reason")
    say(found and len(found), "of 200 confirmed rows")
    return found is None or len(found) == 200


run(main)
