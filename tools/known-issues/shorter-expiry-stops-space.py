#!/usr/bin/env python3
# A deploy shortens the expiry of a bag of four million young tuples. Passes if writes to another
# table never stop for 2 s. CONTROL=1 passes --expire-rows, which leaves the guard out.

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Line(long id, String text) {}
record Make(long id) {}
record Ping(long id) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var lines = r.bag(Line.class, ids, Line::id).expireAfter(Duration.ofDays(%d));
  r.table(Ping.class, ids, Ping::id);
  r.rule("make", r.bag(Make.class, ids, Make::id)).fire((it, out) -> {
    for (int i = 0; i < 1000; i++) out.emit(lines, new Line(it.id() * 1000 + i, "x".repeat(100)));
  });
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="4000m", cores=4) as c, ThreadPoolExecutor() as pool:
        assert c.deploy("s", PROGRAM % 30, 4)[0] == 200
        c.write("s", "Make", [{"id": i} for i in range(4000)])
        c.until("the tuples", lambda: c.call("POST", "/v1/spaces/s/await")[1].get("finished"))
        deploy = pool.submit(c.deploy_cli, "s", PROGRAM % 20, *["--expire-rows"] * CONTROL)
        saved = [time.time()]
        while not deploy.done():
            if c.call("POST", "/v1/spaces/s/tuples/Ping", [{"id": 1}])[0] == 200:
                saved.append(time.time())
            time.sleep(0.05)
        gap = max(b - a for a, b in zip(saved, saved[1:] + [time.time()]))
        print(deploy.result(), f"no write was saved for {gap:.1f} s")
        assert deploy.result()[0] == 0
        return gap > 2


main(test)
