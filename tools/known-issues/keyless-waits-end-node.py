#!/usr/bin/env python3
# Many clients each wait for their own reply, which they name by a field that is not the partition
# key, in a space of many partitions. Each must get its empty list, 429 or 503, and no node may end.
# CONTROL=1 names the partition key instead.

import time

from harness.small_heaps import (
    CONTROL,
    call,
    cluster,
    dead,
    deploy,
    end,
    env,
    many,
    report,
    say,
    tally,
)

cluster(env("HEAP", 256), env("NODES", 3))
deploy(
    "s",
    "P",
    """import blackboard.api.*;
public class P implements Program {
  record Reply(long customer, long ticket) {}
  public void define(Rules r) { r.bag(Reply.class, r.hashed(Long.class), Reply::customer); }
}""",
    env("PARTS", 256),
)
field = "customer" if CONTROL else "ticket"
got = tally(
    many(
        env("CLIENTS", 1500),
        lambda i: call(
            0, "POST", f"/v1/spaces/s/tuples/Reply/take?wait_ms=10000&{field}={i}", timeout=80
        )[0],
    )
)
say(got)
time.sleep(4)
report()
if dead():
    end(1, "BUG: a node ended")
end(0 if 0 not in got else 2, "no node ended")
