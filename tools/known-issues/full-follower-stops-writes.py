#!/usr/bin/env python3
# One of three nodes has a small heap. The other two are a majority with room for 80 MB, so they
# must take that much. CONTROL=1 gives all three the large heap.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Box(long id, String text) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""


def test(folder):
    with Cluster(folder) as c:
        c.kill(2)
        c.heap = c.heap if CONTROL else "96m"
        c.start(2)
        c.up(2)
        c.healthy()
        if c.deploy("s", PROGRAM, partitions=3)[0] != 200:
            raise Harness("the deploy failed")
        for megabytes in range(80):
            boxes = [{"id": megabytes * 100 + i, "text": "x" * 10_000} for i in range(100)]
            try:
                c.write("s", "Box", boxes)
            except Harness as refusal:
                if "no room" not in str(refusal):
                    raise
                print("after %d MB: %s" % (megabytes, refusal))
                return True
        return False


main(test)
