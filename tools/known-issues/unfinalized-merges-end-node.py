#!/usr/bin/env python3
# flake8: noqa: E501
# One partition holds 1,500 merged tuples of 100 kB, half of a node's capacity. One task emits a
# line to each, in a cluster of 0.5.0 that is upgraded. CONTROL=1 finalizes the upgrade first.

import os
import time

from harness import sized_nodes
from harness.sized_nodes import CONTROL, JOIN, call, cli, cluster, dead, healthy, judge, nodes, ok

SOURCE = b"""import blackboard.api.*;
public class Logs implements Program {
  public record Lines(long key, String text) {}
  public record Stamp(long first, long count) {}
  public void define(Rules rules) {
    var lines = rules.bag(Lines.class, rules.hashed(Long.class), Lines::key).merge((a, b) -> new Lines(a.key(), a.text() + b.text()));
    rules.rule("stamp", rules.bag(Stamp.class, rules.hashed(Long.class), Stamp::first))
        .fire((s, out) -> { for (long i = 0; i < s.count(); i++) out.emit(lines, new Lines(s.first() + i, "one more line")); });
  }
}"""
S = "/v1/spaces/d"
KEYS = 1500


def attempt():
    new, sized_nodes.BIN = sized_nodes.BIN, os.environ["OLD"]
    cluster(*["512m"] * 3)
    sized_nodes.BIN = new
    for i in range(3):
        nodes[i].terminate()
        nodes[i].wait()
        sized_nodes.start(i, "512m", "--join", JOIN)
        healthy()
    assert not CONTROL or cli("cluster", "finalize").returncode == 0
    ok("PUT", S + "?partitions=1&source=Logs.java", SOURCE)
    healthy()
    for first in range(0, KEYS, 20):
        ok(
            "POST",
            S + "/tuples/Lines",
            [{"key": k, "text": "x" * 100000} for k in range(first, first + 20)],
        )
    healthy()
    reply = call("POST", S + "/tuples/Stamp", [{"first": 0, "count": KEYS}])
    print("the write:", reply)
    time.sleep(15)
    later = call("POST", S + "/tuples/Lines", [{"key": -1, "text": ""}])
    print("a later write:", later, "dead nodes:", dead())
    return 1 if dead() else 0 if later[0] == 200 else 2


judge(attempt)
