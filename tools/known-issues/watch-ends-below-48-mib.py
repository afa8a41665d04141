#!/usr/bin/env python3
# On a node with room to spare, a watch falls 20 MB behind for a moment. Its limit is 48 MiB, so it
# must go on. CONTROL=1 falls 10 MB behind.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Note(long id, String text) {}
public void define(Rules r) { r.table(Note.class, r.hashed(Long.class), Note::id); }"""


def test(folder):
    with Cluster(folder, nodes=1, heap="500m") as c:
        if c.deploy("s", PROGRAM, partitions=1)[0] != 200:
            raise Harness("the deploy failed")
        cursor = c.must("POST", "/v1/spaces/s/tuples/Note/watch")["cursor"]
        for digit in range(5 if CONTROL else 10):
            c.write("s", "Note", [{"id": i, "text": str(digit) * 100_000} for i in range(20)])
        status, reply = c.call("GET", "/v1/spaces/s/watches/" + cursor)
        if status not in (200, 404):
            raise Harness(reply)
        return status == 404


main(test)
