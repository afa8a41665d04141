#!/usr/bin/env python3
# Two nodes of three are lost, and the loss is accepted. Passes if a 'read' token can still back up,
# here a space made afterwards. CONTROL=1 drains the two nodes instead.

import os
import time

from harness.services import CONTROL, command, healthy, judge, node, say
from harness.spaces import bb, source


def backup(space):
    code, said = bb(
        "backup", space + ".backup", "--space", space, "--credentials", "nightly", must=False
    )
    say(f"backup of {space}:", code, said)
    return code


def main():
    command("blackboard", "credentials", "keys")
    os.environ["BLACKBOARD_CREDENTIALS"] = os.path.abspath("keys")
    nodes = [node(0, mb=250), node(1, 0, mb=250), node(2, 0, mb=250)]
    healthy(3)
    with open("P.java", "w") as f:
        f.write(source("record Row(long id) {}", "rules.table(Row.class, ids, Row::id);"))
    bb("deploy", "P.java", "--space", "old", "--partitions", 2)
    bb("access", "add", "nightly", "--role", "read", "--all-spaces", "--out", "nightly")
    healthy(3)
    if backup("old"):
        raise RuntimeError("no backup before the loss")
    if CONTROL:
        bb("cluster", "drain", 2, 3)
    else:
        for p in nodes[1:]:
            p.kill()
            p.wait()
        time.sleep(3)
        say(bb("cluster", "remove", 2, 3, "--accept-data-loss")[1])
    bb("deploy", "P.java", "--space", "new", "--partitions", 2)
    say("the token reads:", bb("count", "Row", "--space", "new", "--credentials", "nightly"))
    say("the owner backs up:", bb("backup", "b", "--space", "new"))
    return backup("old") | backup("new")


judge(main)
