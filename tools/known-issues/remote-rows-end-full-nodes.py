#!/usr/bin/env python3
# flake8: noqa: E501
# Six equal nodes and two partitions, so on different nodes. A rule at one stores rows at the other
# until writes are refused. CONTROL=1: the triggers lie on the rows' own partition.

import time

from harness.sized_nodes import CONTROL, call, cluster, dead, healthy, judge, ok

SOURCE = b"""import blackboard.api.*;
public class Log implements Program {
  public record Event(long source, long id, long account, String text) {}
  public record Entry(long account, long id, String text) {}
  public void define(Rules rules) {
    var ids = rules.ranged(2);
    var entries = rules.table(Entry.class, ids, Entry::account, Entry::id);
    rules.rule("book", rules.bag(Event.class, ids, Event::source)).with(entries.rows(Event::account))
        .fire((e, rows, out) -> rows.put(new Entry(e.account(), e.id(), e.text())));
  }
}"""
S = "/v1/spaces/d"
FROM = 1 if CONTROL else 0


def attempt():
    cluster(*["128m"] * 6)
    ok("PUT", S + "?partitions=2&source=Log.java", SOURCE)
    healthy()
    for batch in range(200):
        events = [
            {"source": FROM, "id": batch * 60 + n, "account": 1, "text": "x" * 20000}
            for n in range(60)
        ]
        status, reply = call("POST", S + "/tuples/Event", events)
        if status != 200 or dead():
            print(status, reply)
            break
    for _ in range(20):
        dead() or time.sleep(1)
    print("confirmed: %d MB; dead nodes: %s" % (batch * 1.2, dead()))
    problems = call("GET", "/v1/cluster")[1].get("problems")
    print(problems)
    if dead() or "MiB allowed" in str(problems):
        return 1  # A node has died, or holds more than its whole account.
    return 0 if status in (429, 503) else 2


judge(attempt)
