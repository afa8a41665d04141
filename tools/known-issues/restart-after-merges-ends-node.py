#!/usr/bin/env python3
# flake8: noqa: E501
# One partition holds 900 merged tuples of 100 kB, 60% of a node's capacity. Three clients keep
# adding a line to each. The nodes are killed and started again in turn, and by chance one runs out
# of memory. CONTROL=1: the same lines come in writes of 20.

import threading
import time

from harness.sized_nodes import CONTROL, JOIN, call, cluster, dead, healthy, judge, nodes, ok, start
from harness.sized_nodes import work

SOURCE = b"""import blackboard.api.*;
public class Logs implements Program {
  public record Lines(long key, String text) {}
  public void define(Rules rules) {
    rules.bag(Lines.class, rules.ranged(900), Lines::key).merge((a, b) -> new Lines(a.key(), a.text() + b.text()));
  }
}"""
S = "/v1/spaces/d"
KEYS = 900


def lines(first: int, count: int, text: str) -> list[dict]:
    return [{"key": key, "text": text} for key in range(first, first + count)]


def keep_writing(i: int) -> None:
    step = 20 if CONTROL else KEYS
    for _ in range(1000):
        for first in range(0, KEYS, step):
            if call("POST", S + "/tuples/Lines", lines(first, step, "one more line"), i)[0] != 200:
                time.sleep(1)


def report() -> int:
    with open("%s/n%d.log" % (work, min(dead()))) as log:
        print(dead(), log.read()[-2500:])
    return 1 if "OutOfMemoryError" in str(dead()) else 2


def attempt() -> int:
    cluster(*["256m"] * 3)
    ok("PUT", S + "?partitions=1&source=Logs.java", SOURCE)
    healthy()
    for first in range(0, KEYS, 20):
        ok("POST", S + "/tuples/Lines", lines(first, 20, "x" * 100000))
    healthy()
    for i in range(3):
        threading.Thread(target=keep_writing, args=(i,), daemon=True).start()
    for turn in range(12):
        time.sleep(4)
        if dead():
            print("after", turn, "restarts")
            return report()
        i = turn % 3
        nodes[i].kill()
        nodes[i].wait()
        start(i, "256m", "--join", JOIN)
        time.sleep(6)
    return report() if dead() else 0


judge(attempt)
