#!/usr/bin/env python3
# A tuple has waited 22 s when a deploy gives its bag expireAfter(20 s). A wait is "counted from
# its arrival", and is late only by time without a leader, so the tuple must be gone soon.
# CONTROL=1 starts with a longer expiry instead of none.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Offer(long id) {}
public void define(Rules r) { r.bag(Offer.class, r.hashed(Long.class), Offer::id)%s; }"""


def test(folder):
    with Cluster(folder) as c:
        if c.deploy_cli(
            "s",
            PROGRAM % (".expireAfter(Duration.ofDays(1))" if CONTROL else ""),
            "--partitions",
            "4",
        )[0]:
            raise Harness("the first deploy failed")
        c.write("s", "Offer", [{"id": 1}])
        time.sleep(22)
        if c.deploy_cli("s", PROGRAM % ".expireAfter(Duration.ofSeconds(20))")[0]:
            raise Harness("the second deploy failed")
        start = time.time()
        print(c.finish("s"))
        while c.read("s", "Offer") and time.time() - start < 30:
            time.sleep(0.3)
        late = time.time() - start
        print("it expired %.0f s after the deploy" % late)
        return late > 12


main(test)
