#!/usr/bin/env python3
# flake8: noqa: E501
# One client reads a bag of large tuples in order, page by page, on an idle cluster. It repeats a
# refused page for 20 s. It must get every tuple. CONTROL=1 leaves out order_by.

import time

from harness.small_heaps import (
    CONTROL,
    call,
    cluster,
    deploy,
    end,
    env,
    judge_nodes,
    memory,
    say,
    short,
    until,
    write,
)

HEAP, PARTS, SIZE, COUNT = (
    env("HEAP", 256),
    env("PARTS", 64),
    env("SIZE", 1000000),
    env("COUNT", 100),
)
cluster(HEAP, env("NODES", 3))
deploy(
    "s",
    "P",
    """import blackboard.api.*;
public class P implements Program {
  record Doc(long id, long at, String text) {}
  public void define(Rules r) { r.bag(Doc.class, r.hashed(Long.class), Doc::id).index().sortedBy(Doc::at); }
}""",
    PARTS,
)
for i in range(COUNT):
    write("s", "Doc", [{"id": i, "at": i, "text": "x" * SIZE}])
say(memory(0))
time.sleep(3)
path, ids = "/v1/spaces/s/tuples/Doc?page_size=10" + ("" if CONTROL else "&order_by=at"), []
while path:
    tries = []
    if not until(20, lambda: tries.append(call(0, "GET", path)) or tries[-1][0] == 200, 1):
        judge_nodes()
        end(
            1 if all(s == 429 for s, _ in tries) else 2,
            "BUG: after",
            len(ids),
            "tuples,",
            len(tries),
            "tries got",
            short(tries[-1]),
            memory(0),
        )
    ids += [t["id"] for t in tries[-1][1]["tuples"]]
    path = tries[-1][1].get("next")
end(0 if sorted(ids) == list(range(COUNT)) else 2, "read", len(ids), "tuples")
