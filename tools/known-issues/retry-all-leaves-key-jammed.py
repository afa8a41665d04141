#!/usr/bin/env python3
# flake8: noqa: E501,E731
# A task of an inOrder() bag is parked, and 3,000 tuples of 10 KB park behind it while a feed goes
# on writing to that key. The cause is mended, and one "retry all" is answered with 200. No task
# fails any more, so the key must flow again. CONTROL=1: only 300 park behind it. It may pass by
# chance.

import os
import threading
import time
import threading

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Ev(long id, long n, String text) {} record Seen(long id, long count, long last, long disorder) {}
public void define(Rules r) { var ids = r.hashed(Long.class); var seen = r.table(Seen.class, ids, Seen::id);
  r.rule("apply", r.bag(Ev.class, ids, Ev::id).inOrder()).with(seen.slot()).fire((e, s, out) -> {
    if (e.n() == %d) throw new IllegalStateException("bug");
    Seen o = s.orElse(new Seen(0, 0, -1, 0)); s.set(new Seen(e.id(), o.count() + 1, e.n(), o.disorder() + (e.n() == o.last() + 1 ? 0 : 1))); }); }"""


def test(folder):
    with Cluster(folder, heap="700m") as c:
        if c.deploy_cli("s", PROGRAM % 0, "--partitions", "2")[0]:
            raise Harness("deploy")
        n = [300 if CONTROL else int(os.environ.get("N", 3000))]
        for at in range(0, n[0], 100):
            c.write(
                "s", "Ev", [{"id": 1, "n": i, "text": "x" * 10000} for i in range(at, at + 100)]
            )
        print("at first:", c.finish("s"))
        if c.deploy_cli("s", PROGRAM % -1)[0]:
            raise Harness("deploy")
        stop = threading.Event()

        def feed():
            while not stop.is_set():
                c.write("s", "Ev", [{"id": 1, "n": n[0], "text": ""}])
                n[0] += 1
                time.sleep(0.002)

        t = threading.Thread(target=feed)
        t.start()
        time.sleep(0.5)
        s, r = c.call("POST", "/v1/spaces/s/parked/all/retry")
        print("retry all:", s, r)
        time.sleep(3)
        stop.set()
        t.join()
        if s != 200:
            raise Harness("retry failed")
        end = c.finish("s")
        seen = c.read("s", "Seen", "id=1")
        print("written", n[0], end, seen)
        if end["failed_tasks"]:
            print(str(c.must("GET", "/v1/spaces/s/parked?max_tasks=1"))[:400])
        return end["failed_tasks"] > 0 or seen != [
            {"id": 1, "count": n[0], "last": n[0] - 1, "disorder": 0}
        ]


main(test)
