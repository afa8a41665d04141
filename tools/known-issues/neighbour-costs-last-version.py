#!/usr/bin/env python3
# flake8: noqa: E401,E501,E731,E741
# It can pass by chance.
# Space "big" fills half of each heap, and one run of it repaints only 300 of its 5,000 rows, many times. Space "small" has 5 MB of rows, and a run
# that a paused rule holds up. No run replaces more than 6 MB, so misses in small's last view must be answered (overload.md, J13).
# CONTROL=1 leaves out big's run. ALL=1 has it repaint 3,000 rows once instead.
import os
from harness.cluster import CONTROL, Cluster, Harness, main

RECORDS = "record Paint(long wall, int colour, int last, int size) {} record Wall(long id, int colour, byte[] surface) {} record Slow(long id) {}"
PROGRAM = (
    RECORDS
    + """
public void define(Rules r) {
  r.inRuns();
  var ids = r.hashed(Long.class);
  var walls = r.table(Wall.class, ids, Wall::id);
  var paints = r.bag(Paint.class, ids, Paint::wall);
  r.rule("slow", r.bag(Slow.class, ids, Slow::id)).fire((s, o) -> {});
  r.rule("paint", paints).with(walls.slot()).fire((p, wall, out) -> {
    byte[] surface = new byte[p.size() + p.colour() % 2];
    Arrays.fill(surface, (byte) p.colour());
    wall.set(new Wall(p.wall(), p.colour(), surface));
    if (p.colour() < p.last()) out.emit(paints, new Paint(p.wall(), p.colour() + 1, p.last(), p.size()));
  });
}"""
)
CLIENT = (
    """import blackboard.client.*; import java.time.*; import java.util.*;
public class Main { """
    + RECORDS
    + """
  static List<Record> paints(int n, int colour, int last, int size) {
    var all = new ArrayList<Record>();
    for (int i = 0; i < n; i++) all.add(new Paint(i, colour, last, size));
    return all;
  }
  static void run(Space s, List<Record> all) { s.write(all); if (!s.await(Duration.ofSeconds(60)).finished()) System.exit(2); }
  public static void main(String[] a) throws Exception {
    var cluster = Blackboard.connect(a[0]);
    Space big = cluster.space("big"), small = cluster.space("small");
    run(big, paints(5000, 1, 1, 20_000));
    run(small, paints(250, 1, 1, 20_000));
    cluster.pauseRule("small", "slow", true);
    Mirror mirror = small.mirror(1 << 20, List.of(Wall.class));
    mirror.fresh(Duration.ofSeconds(30)).join();
    var next = paints(250, 2, 2, 20_000);
    next.add(new Slow(1));
    small.write(next);
    Thread.sleep(3000);
    System.out.println("before: version " + mirror.latest().version() + ", colour " + mirror.latest().get(Wall.class, 0).colour());
    if (a[1].equals("few")) run(big, paints(300, 2, 80, 20_000));
    if (a[1].equals("all")) run(big, paints(3000, 2, 2, 20_000));
    Thread.sleep(5000);
    long start = System.nanoTime();
    try {
      for (int i = 1; i < 100; i++) mirror.latest().get(Wall.class, i).colour();
      System.out.println("all misses were answered at version " + mirror.latest().version());
    } catch (BlackboardException.Refused e) {
      System.out.println("a miss in latest(), after " + (System.nanoTime() - start) / 1_000_000 + " ms: " + e.reason() + " " + e.getMessage());
      System.exit(7);
    }
    System.exit(0);
  }
}"""
)


def test(folder):
    with Cluster(folder, heap="200m") as c:
        for name, partitions in ("big", 4), ("small", 1):
            r = c.deploy(name, PROGRAM, partitions=partitions)
            if r[0] != 200:
                raise Harness(r)
        c.healthy()
        code = c.java(CLIENT, "none" if CONTROL else "all" if os.environ.get("ALL") else "few")
        if code not in (0, 7) or not all(c.alive(i) for i in range(3)):
            raise Harness("client %d, nodes %s" % (code, [c.alive(i) for i in range(3)]))
        return code == 7


main(test)
