#!/usr/bin/env python3
# A space with runs, at 0.5.0's format level, has twenty merged tuples of 100 kB. One write has
# 8,000 short lines that go round their keys. Passes if the node writes under 100 times the space's
# size for that. CONTROL=1 finalizes first.

import os
import time

from harness.sized_nodes import CONTROL, call, cli, healthy, judge, nodes, ok, start, until

SOURCE = b"""import blackboard.api.*;
public class P implements Program {
  record Page(long key, String text) {}
  public void define(Rules rules) {
    rules.inRuns();
    rules.bag(Page.class, rules.hashed(Long.class), Page::key)
        .merge((a, b) -> new Page(a.key(), a.text() + b.text()));
  }
}"""
SPACE = "/v1/spaces/s"
KEYS, BYTES, LINES = 20, 100_000, 8000


def written_bytes() -> int:
    with open(f"/proc/{nodes[0].pid}/io") as io:
        return int(dict(line.split(": ") for line in io)["wchar"])


def finish() -> None:
    until(lambda: call("POST", SPACE + "/await?wait_ms=5000")[1].get("finished"), 600)


def attempt() -> int:
    start(0, "512m", "--create", "--level", "5")
    healthy()
    if CONTROL:
        assert cli("cluster", "finalize").returncode == 0
    ok("PUT", SPACE + "?partitions=1&source=P.java", SOURCE)
    for key in range(KEYS):
        ok("POST", SPACE + "/tuples/Page", [{"key": key, "text": os.urandom(BYTES // 2).hex()}])
    finish()
    before, began = written_bytes(), time.monotonic()
    lines = [{"key": it % KEYS, "text": "a line"} for it in range(LINES)]
    print("the write:", call("POST", SPACE + "/tuples/Page", lines))
    finish()
    written = written_bytes() - before
    print(f"its run took {time.monotonic() - began:.1f} s, and wrote {written // 10**6} MB")
    return int(written > 100 * KEYS * BYTES)


judge(attempt)
