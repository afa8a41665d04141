#!/usr/bin/env python3
# flake8: noqa: E501
# In a space with tiers, a write gets an earlier version than one that the same client had confirmed
# before it.
# CONTROL=1 uses plain runs instead of tiers.

import time

from harness.one_node import CONTROL, finish, judge, node, ok, write


def main():
    node()
    source = """import blackboard.api.*;
public class P implements Program {
  public record First(long id) {} public record Second(long id) {} public record Work(long id, long left) {}
  public void define(Rules rules) {
    %s
    var first = rules.table(First.class, ids, First::id); var second = rules.table(Second.class, later, Second::id);
    var work = rules.bag(Work.class, ids, Work::id);
    rules.rule("work", work).fire((w, out) -> { if (w.left() > 0) out.emit(work, new Work(w.id() + 1, w.left() - 1)); });
  }
}""" % (
        "rules.inRuns(); var ids = rules.hashed(Long.class); var later = ids;"
        if CONTROL
        else "var tiers = rules.inTiers(1, 1); var ids = rules.hashed(Long.class); var later = tiers.in(1, ids);"
    )
    ok("PUT", "s?source=P.java&partitions=4", source)
    for _ in range(5):
        write("s", "Work", [dict(id=0, left=1000)])
        time.sleep(0.1)
        first = write("s", "First", [dict(id=1)])["version"]
        second = write("s", "Second", [dict(id=1)])["version"]
        print("the first write is in run", first, "and the second in run", second)
        if second < first:
            return True
        finish("s")
    return False


judge(main)
