#!/usr/bin/env python3
# flake8: noqa: E501
# Six nodes with equal small disks, and two partitions. A rule at one emits to the other until
# writes are refused; then a take must work. CONTROL=1: the triggers lie on the outputs' own
# partition.

import os
import shutil
import subprocess as sp
import time

from harness import require_isolation
from harness.sized_nodes import CONTROL, call, cluster, healthy, judge, ok, work

require_isolation()

SOURCE = b"""import blackboard.api.*;
public class Log implements Program {
  public record Note(long source, long account, String text) {}
  public record Done(long account, String text) {}
  public void define(Rules rules) {
    var done = rules.bag(Done.class, rules.ranged(2), Done::account);
    rules.rule("pass", rules.bag(Note.class, rules.ranged(2), Note::source)).fire((n, out) -> out.emit(done, new Done(n.account(), n.text())));
  }
}"""
S = "/v1/spaces/d"
DISKS = ["%s/n%d" % (work, i) for i in range(6)]


def fill():
    cluster(*["400m"] * 6)
    ok("PUT", S + "?partitions=2&source=Log.java", SOURCE)
    healthy()
    for batch in range(300):
        status, reply = call(
            "POST",
            S + "/tuples/Note",
            [{"source": 1 if CONTROL else 0, "account": 1, "text": "x" * 20000}] * 50,
        )
        if reply.get("error") == "full":
            break
    else:
        return 2
    time.sleep(10)
    free = [shutil.disk_usage(d).free >> 20 for d in DISKS]
    print("refused after %d MB: %s\nfree MiB: %s" % (batch, reply, free))
    for _ in range(3):
        status, reply = call("POST", S + "/tuples/Done/take?account=1")
        print("take:", status, reply.get("message"))
        if status == 200 and reply["tuples"]:
            return 0
    return 1 if min(free) < 2 else 2


def attempt():
    try:
        for d in DISKS:
            os.mkdir(d)
            sp.run(["mount", "-t", "tmpfs", "-o", "size=120m", "none", d], check=True)
        return fill()
    finally:
        sp.run(["umount", "-l", *DISKS])


judge(attempt)
