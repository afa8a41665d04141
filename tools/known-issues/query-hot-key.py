#!/usr/bin/env python3
# flake8: noqa: E501
# One key holds 180 MB of rows (two thirds of the quota), and a query asks for one of them. The
# query may fail, but no node may end. CONTROL=1 spreads the same rows over 1,000 keys. It may
# pass by chance.

import time

from harness.overload import (
    CONTROL,
    NODES,
    call,
    cluster,
    dead,
    deploy,
    end,
    env,
    memory,
    report,
    say,
    short,
)

HEAP = env("HEAP", 512)
S = "/v1/spaces/s"
MB = env("MB", 180)
cluster(HEAP)
deploy(
    "s",
    "Log",
    """import blackboard.api.*;
public class Log implements Program {
  record Line(long device, long number, String text) {}
  record Find(long device, long number) {}
  public void define(Rules r) {
    var lines = r.table(Line.class, r.hashed(Long.class), Line::device, Line::number);
    r.query(Find.class, (q, snapshot) -> snapshot.at(lines, q.device()).get(q.number(), new Line(0, 0, "")).text().length());
  }
}""",
    4,
)
for at in range(0, MB * 1000, 2000):
    s, r = call(
        at % 3,
        "POST",
        S + "/tuples/Line",
        [
            {"device": i % 1000 if CONTROL else 0, "number": i, "text": "x" * 1000}
            for i in range(at, at + 2000)
        ],
    )
    s == 200 or end(2, s, r)
say("stored", memory(0))
for attempt in range(3):
    n = next(n for n in NODES if n not in dead())
    say(
        "query:",
        short(call(n, "POST", S + "/queries/Find", {"device": 0, "number": 0}, timeout=20)),
    )
    time.sleep(3)
    if dead():
        time.sleep(5)
        report()
        end(1, "BUG: one query ended nodes")
end(0, "no node ended")
