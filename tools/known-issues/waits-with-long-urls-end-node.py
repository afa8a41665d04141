#!/usr/bin/env python3
# 300 clients each wait for a tuple, with a long value to match in a URL within the limit of 128
# KiB. Each must get its empty list or 429, and the node must go on. CONTROL=1 matches short values.


from harness.small_heaps import (
    CONTROL,
    call,
    cluster,
    deploy,
    end,
    env,
    judge_nodes,
    many,
    say,
    tally,
)

cluster(env("HEAP", 256), env("NODES", 3))
deploy(
    "s",
    "P",
    """import blackboard.api.*;
public class P implements Program {
  record Doc(long id, String text) {}
  public void define(Rules r) { r.bag(Doc.class, r.hashed(Long.class), Doc::id); }
}""",
    env("PARTS", 0),
)
text = "y" * (20 if CONTROL else env("SIZE", 120000))
got = tally(
    many(
        env("CLIENTS", 300),
        lambda i: call(
            0, "GET", f"/v1/spaces/s/tuples/Doc?wait_ms=8000&text={i}{text}", timeout=60
        )[0],
    )
)
say(got)
judge_nodes()
end(0 if 0 not in got else 2, "no node ended")
