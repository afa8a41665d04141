#!/usr/bin/env python3
# flake8: noqa: E501
# Partition 1 loses its majority. Reads of a table's key at partition 0 must go on, also if its
# rows need several pages. CONTROL=1: no node is killed.

import time

from harness.sized_nodes import CONTROL, call, cluster, healthy, judge, nodes, ok

SOURCE = b"""import blackboard.api.*;
public class Docs implements Program {
  public record Doc(long id, String text) {}
  public record Line(long id, long n) {}
  public void define(Rules rules) { rules.table(Doc.class, rules.ranged(100), Doc::id); rules.table(Line.class, rules.ranged(100), Line::id, Line::n); }
}"""
S = "/v1/spaces/d"


def attempt():
    cluster(*["256m"] * 6)
    ok("PUT", S + "?partitions=2&source=Docs.java", SOURCE)
    healthy()
    ok(
        "POST",
        S + "/tuples/Doc",
        [{"id": 1, "text": "small"}, {"id": 2, "text": "x" * 1100000}, {"id": 99, "text": "far"}],
    )
    ok("POST", S + "/tuples/Line", [{"id": 1, "n": n} for n in range(20)])
    for i in [i for i in nodes if ok("GET", "/health", i=i)["node"] >= 5 and not CONTROL]:
        nodes[i].kill()  # Two of partition 1's three.
    time.sleep(3)
    ok("GET", S + "/tuples/Doc?id=1")
    if not CONTROL and call("GET", S + "/tuples/Doc?id=99")[0] == 200:
        return 2
    wrong = 0
    for path in ("Doc?id=2", "Line?id=1", "Line?id=1&page_size=10"):
        status, reply = call("GET", S + "/tuples/" + path)
        print(path, status, reply.get("message", ""))
        wrong += status != 200
    return 1 if wrong else 0


judge(attempt)
