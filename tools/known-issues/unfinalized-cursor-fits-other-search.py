#!/usr/bin/env python3
# The cursor of one type's page is sent with a read of another type, to a node that was upgraded
# from 0.5.0, whose bin folder is $OLD. It must be refused. CONTROL=1 finalizes the upgrade first.

import os
import subprocess

from harness import one_node
from harness.one_node import BIN, CONTROL, ENV, call, deploy, judge, node, ok, write

RECORDS = "record Apple(long id) {} record Pear(long id) {}"
RULES = "rules.table(Apple.class, ids, Apple::id); rules.table(Pear.class, ids, Pear::id);"


def main() -> bool:
    one_node.BIN = os.environ["OLD"]
    old = node()
    old.terminate()
    old.wait(60)
    one_node.BIN = BIN
    node()
    if CONTROL:
        subprocess.run([f"{BIN}/blackboard", "cluster", "finalize"], env=ENV, check=True)
    deploy("s", RECORDS, RULES, 1)
    for kind in ("Apple", "Pear"):
        write("s", kind, [{"id": i} for i in range(10)])
    link = ok("GET", "s/tuples/Apple?page_size=6")["next"]
    status, reply = call("GET", link.split("/v1/spaces/")[1].replace("/Apple", "/Pear"))
    print(status, reply)
    assert status in (200, 400)
    return status == 200


judge(main)
