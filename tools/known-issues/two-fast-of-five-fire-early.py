#!/usr/bin/env python3
# Two nodes of five start with clocks that are ten minutes fast. Alarms that are due in nine minutes
# must not ring, since most clocks are right. It needs faketime. CONTROL=1 leaves all clocks right.

import os
import time
from glob import glob

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Alarm(long id, long at) {} record Rang(long id) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var rang = r.bag(Rang.class, ids, Rang::id);
  r.rule("ring", r.bag(Alarm.class, ids, Alarm::id))
      .at(it -> Instant.ofEpochMilli(it.at()))
      .fire((it, out) -> out.emit(rang, new Rang(it.id())));
}"""
COUNT = 60


def restart(c: Cluster, node: int, offset: str) -> None:
    c.kill(node)
    os.environ.update(
        LD_PRELOAD=glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME="+0s" if CONTROL else offset,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    c.start(node)
    del os.environ["LD_PRELOAD"]


def set_alarms(c: Cluster, seconds: int) -> None:
    at = int((time.time() + seconds) * 1000)
    c.write("s", "Alarm", [{"id": it, "at": at} for it in range(COUNT)])


def test(folder: str) -> bool:
    with Cluster(folder, nodes=5, heap="300m") as c:
        if c.deploy("s", PROGRAM, 10)[0] != 200:
            raise Harness("the deploy failed")
        set_alarms(c, 540)
        for _ in range(3):
            for node in range(3):
                c.kill(node)
            for node in 3, 4:
                restart(c, node, "+600s")
            for node in 3, 4:
                c.up(node)
            time.sleep(5)
            for node in range(3):
                c.start(node)
            c.healthy()
            time.sleep(3)
            rung = len(c.read("s", "Rang"))
            print(f"{rung} of {COUNT} alarms have rung early", flush=True)
            if rung:
                return True
        return False


main(test)
