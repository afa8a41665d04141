package meridian.index;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import meridian.rules.Change;
import meridian.rules.Define;
import meridian.rules.Delivery;
import meridian.rules.Edit;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.Names;
import meridian.rules.Standing;

/** Tuples that a feed's token may write at a node, and that name vertices which do not exist. */
public final class Handmade {
  private final SplittableRandom random;
  private final long[] vertices;
  private final long map;
  private final int doors;
  private final List<Long> absent = new ArrayList<>();

  /** The ids are some of the graph's. */
  public Handmade(RoadIndex index, long[] ids, int doors, SplittableRandom random) {
    this.doors = doors;
    this.random = random;
    vertices = LongStream.of(ids).map(id -> index.segment(id, id).tails()[0]).toArray();
    map = index.catalog().map();
    for (int i = 0; i < 6; i++) {
      long home = Names.home(vertex());
      long madeUp =
          Names.placed(
              Names.cell(Names.number(home) + random.nextInt(2), Names.MAX_LEVEL - i),
              random.nextInt(1 << Names.PLACE_BITS));
      absent.add(Names.vertex(i % 3 == 0 ? madeUp : home, Names.MAX_NATIVES - 1 - i));
    }
    absent.add(Names.vertex(index.catalog().root(), Names.MAX_NATIVES - 1));
  }

  /** A free way through such a vertex, some more rows for it, an incident and an origin. */
  public List<Record> draw() {
    long nowhere = absent.get(random.nextInt(absent.size()));
    List<Record> tuples = new ArrayList<>();
    long from = vertex();
    for (Change change :
        List.of(
            row(from, nowhere, 0),
            row(nowhere, vertex(), 0),
            row(nowhere, absent.get(random.nextInt(absent.size())), 0),
            row(from, nowhere, random.nextInt(Edit.Traffic.OPEN, 9)))) {
      tuples.add(new Delivery(Delivery.doorOf(change.cell(), doors), List.of(change)));
    }
    long cell = Names.entry(from, nowhere);
    var blocks =
        new Edit.Traffic(
            new long[] {1, from},
            new long[] {0, nowhere},
            new int[] {Edit.Traffic.INCIDENT, Edit.Traffic.BLOCK});
    var incident = new Incident(1, "made up", new long[] {-5, -6}, extreme(), new long[] {cell}, 0);
    tuples.add(new IncidentReport(map, incident, List.of(new Change(cell, blocks))));
    long[] members = LongStream.of(vertex(), nowhere).sorted().toArray();
    var origin =
        new Standing(Standings.source("made up", map), "made up", new long[] {-5}, members, 9);
    tuples.add(new Define(origin, map));
    return tuples;
  }

  /** A speed of 0 for a loaded edge, with any times at all, and then a reset of that edge. */
  public List<Record> stampedAndReset(long tail, long head) {
    var rows =
        new Edit.Traffic(
            new long[] {extreme(), tail},
            new long[] {extreme(), head},
            new int[] {Edit.Traffic.STAMP, random.nextInt(Edit.Traffic.OPEN, 1)});
    long cell = Names.entry(tail, head);
    return List.of(
        new Delivery(Delivery.doorOf(cell, doors), List.of(new Change(cell, rows, true, false))),
        new Delivery(Delivery.doorOf(cell, doors), List.of(row(tail, head, Edit.Traffic.RESET))));
  }

  private long extreme() {
    long[] some = {0, 1, -1, 1L << 32, Long.MIN_VALUE, Long.MAX_VALUE};
    return some[random.nextInt(some.length)];
  }

  private long vertex() {
    return vertices[random.nextInt(vertices.length)];
  }

  private Change row(long from, long to, int weight) {
    var rows = new Edit.Traffic(new long[] {from}, new long[] {to}, new int[] {weight});
    return new Change(Names.entry(from, to), rows, weight < 0 && random.nextBoolean(), false);
  }
}
