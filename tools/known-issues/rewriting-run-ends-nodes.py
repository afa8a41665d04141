#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# It can pass by chance.
# One partition fills half of each node's heap, inside its quota, and each run replaces every
# row. The runs must finish, and no node may end. CONTROL=1 replaces only a tenth of the rows.

import re
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Paint(long wall, int colour) {}
record Wall(long id, int colour, byte[] surface) {}
public void define(Rules r) {
  r.inRuns();
  var ids = r.hashed(Long.class);
  var walls = r.table(Wall.class, ids, Wall::id);
  r.rule("paint", r.bag(Paint.class, ids, Paint::wall)).with(walls.slot()).fire((paint, wall, _) -> {
    byte[] surface = new byte[20_000 + paint.colour()];
    Arrays.fill(surface, (byte) paint.colour());
    wall.set(new Wall(paint.wall(), paint.colour(), surface));
  });
}"""
WALLS = 5000


def test(folder):
    with Cluster(folder, heap="200m") as c:
        if c.deploy("s", PROGRAM, partitions=1)[0] != 200:
            raise Harness("the deploy failed")
        c.healthy()
        end = time.time() + 150

        def has_ended():
            ended = [i for i in range(c.n) if not c.alive(i)]
            return [i for i in ended if re.search("out of memory|OutOfMemoryError", c.log(i))]

        def ask(path, body=None, key=None):
            """Repeats the call until it succeeds or a node has ended."""
            while not has_ended():
                status, answer = c.call("POST", "/v1/spaces/s/" + path, body, timeout=3, key=key)
                if status == 200 and answer.get("finished", True):
                    return
                if time.time() > end:
                    raise Harness("%s: %s %s" % (path, status, answer))
                time.sleep(0.2)

        for colour in range(1, 9):
            walls = WALLS // 10 if CONTROL and colour > 1 else WALLS
            paints = [{"wall": wall, "colour": colour} for wall in range(walls)]
            ask("tuples/Paint", paints, key="coat-%d" % colour)
            ask("await?wait_ms=1000")
            if has_ended():
                for i in has_ended():
                    print(
                        "in run %d, node %d ended: %s" % (colour, i + 1, c.log(i).splitlines()[-1])
                    )
                return True
        return False


main(test)
