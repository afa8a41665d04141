#!/usr/bin/env python3
# flake8: noqa: E501
# One partition holds 1,500 merged tuples of 100 kB, half of a node's capacity. One write of 60 kB
# adds a line to each. CONTROL=1: the same lines come in writes of 20.

import time

from harness.sized_nodes import CONTROL, call, cluster, dead, healthy, judge, ok

SOURCE = b"""import blackboard.api.*;
public class Logs implements Program {
  public record Lines(long key, String text) {}
  public void define(Rules rules) {
    rules.bag(Lines.class, rules.hashed(Long.class), Lines::key).merge((a, b) -> new Lines(a.key(), a.text() + b.text()));
  }
}"""
S = "/v1/spaces/d"
KEYS = 1500


def attempt():
    cluster(*["512m"] * 3)
    ok("PUT", S + "?partitions=1&source=Logs.java", SOURCE)
    healthy()
    for first in range(0, KEYS, 20):
        ok(
            "POST",
            S + "/tuples/Lines",
            [{"key": k, "text": "x" * 100000} for k in range(first, first + 20)],
        )
    healthy()
    step = 20 if CONTROL else KEYS
    for first in range(0, KEYS, step):
        reply = call(
            "POST",
            S + "/tuples/Lines",
            [{"key": k, "text": "one more line"} for k in range(first, first + step)],
        )
    print("the write:", reply)
    time.sleep(15)
    later = call("POST", S + "/tuples/Lines", [{"key": -1, "text": ""}])
    print("a later write:", later, "dead nodes:", dead())
    return 1 if dead() else 0 if later[0] == 200 else 2


judge(attempt)
