#!/usr/bin/env python3
# flake8: noqa: E501
# Three of six nodes also hold a second space. A rule fills a bag on 64 partitions until no room is
# left. It must then wait, but by chance a node ends. CONTROL=1 has 6 partitions.

import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """public record Item(long key, String text) {} public record Go(long id, long left) {}
public void define(Rules r) {
  var items = r.bag(Item.class, r.hashed(Long.class), Item::key);
  var go = r.bag(Go.class, r.hashed(Long.class), Go::id);
  r.rule("make", go).fire((t, out) -> {
    out.emit(items, new Item(t.id() * 1000000 + t.left(), "a".repeat(20000)));
    if (t.left() > 0) out.emit(go, new Go(t.id(), t.left() - 1));
  });
}"""
HEAP_MB = 256


def test(folder):
    with Cluster(folder, nodes=6, heap=f"{HEAP_MB}m") as c:
        for space, partitions in ("s", 6 if CONTROL else 64), ("other", 1):
            if c.deploy_cli(space, PROGRAM, "--partitions", str(partitions))[0]:
                raise Harness("the deploy failed")
        c.write("other", "Go", [{"id": 1, "left": 10 * HEAP_MB}])
        c.finish("other")
        c.call("POST", "/v1/spaces/s/tuples/Go", [{"id": i, "left": 1000} for i in range(6000)])
        time.sleep(25)
        print(c.cli("cluster", "status")[1].split("\n\n")[0])
        dead = [i for i in range(6) if not c.alive(i)]
        for i in dead:
            print("node", i + 1, "ended:", [s for s in c.log(i).splitlines() if "emory" in s][-2:])
        return any("out of memory" in c.log(i) or "OutOfMemory" in c.log(i) for i in dead)


main(test)
