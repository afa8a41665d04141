#!/usr/bin/env python3
# Tasks keep adding to large merged tuples on another partition, while a client counts those. The
# node must slow down or refuse, but by chance it ends. CONTROL=1 counts when they have finished.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

AWAIT = "/v1/spaces/s/await?wait_ms=20000"
KEYS = 820
PROGRAM = f"""public record Lines(long key, String text) {{}} public record Tick(long left) {{}}
public void define(Rules r) {{
  var keys = r.ranged({2 * KEYS});
  var lines = r.bag(Lines.class, keys, Lines::key)
      .merge((a, b) -> new Lines(a.key(), a.text() + b.text()));
  var ticks = r.bag(Tick.class, keys, it -> 0L);
  r.rule("tick", ticks).fire((tick, out) -> {{
    for (long key = {KEYS}; key < {2 * KEYS}; key++) out.emit(lines, new Lines(key, "b"));
    if (tick.left() > 0) out.emit(ticks, new Tick(tick.left() - 1));
  }});
}}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="256m") as c:
        if c.deploy("s", PROGRAM, partitions=2)[0] != 200:
            raise Harness("the deploy failed")
        for first in range(KEYS, 2 * KEYS, 10):
            c.write("s", "Lines", [{"key": first + i, "text": "a" * 100_000} for i in range(10)])
        end = time.monotonic() + 10
        while c.alive(0) and time.monotonic() < end:
            c.call("POST", "/v1/spaces/s/tuples/Tick", [{"left": 2}])
            if CONTROL:
                c.call("POST", AWAIT)
            print(c.call("GET", "/v1/spaces/s/tuples/Lines/count", timeout=20))
            c.call("POST", AWAIT)
        print(c.log(0)[-3000:])
        return not c.alive(0) and ("out of memory" in c.log(0) or "OutOfMemory" in c.log(0))


main(test)
