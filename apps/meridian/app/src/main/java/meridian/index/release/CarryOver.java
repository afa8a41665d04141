package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.index.DataLoss;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.Tables;
import meridian.index.traffic.EdgeCopies;
import meridian.rules.Catalog;
import meridian.rules.FeedEnd;
import meridian.rules.FeedMark;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.Places;

/**
 * Copies the traffic, incidents, origins and feeds' progress of one space to another with the same
 * graph. A space's tiers are fixed, so this is its way to another layout.
 */
public final class CarryOver {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int CELLS_AT_ONCE = 500;

  private final Side from;
  private final Side to;

  private record Side(Space space, Mirror mirror, Catalog map) {
    static Side of(Space space, Mirror mirror) {
      if (space.count(Match.of(Catalog.class)) == 0) {
        throw new BadInputException("the space " + space.spec().name() + " holds no graph");
      }
      var side = new Side(space, mirror, Release.state(mirror).served());
      side.requireSound();
      return side;
    }

    void requireSound() {
      if (space.freshVersion().parked() > 0 || Release.read(mirror, DataLoss::affects)) {
        throw new BadInputException(
            "the space %s has failed tasks or has lost data; mend it with 'meridian load --replace'"
                .formatted(space.spec().name()));
      }
      if (Release.state(mirror).served().map() != map.map()) {
        throw new BadInputException(
            "a map was released in %s meanwhile; run this again".formatted(space.spec().name()));
      }
    }

    long[] cells() {
      return space
          .scan(Match.of(Places.class))
          .mapToLong(Places::cell)
          .filter(map::has)
          .sorted()
          .toArray();
    }

    /** What gives this space another's incident. */
    IncidentReport report(Incident incident) {
      IncidentReport made = new IncidentBlocks(mirror, map).of(incident.id(), incident.ends());
      var same =
          new Incident(
              incident.id(),
              incident.name(),
              incident.ends(),
              incident.endMillis(),
              made.incident().cells(),
              0);
      return new IncidentReport(made.map(), same, made.blocks());
    }

    List<?> graph() {
      Optional<Long> places =
          space.readAll(Match.of(Geography.class)).stream()
              .filter(it -> it.map() == map.map())
              .map(Geography::digest)
              .findAny();
      return List.of(map.vertexCount(), map.edgeCount(), places);
    }
  }

  private CarryOver(Side from, Side to) {
    this.from = from;
    this.to = to;
  }

  /** Nothing may write to either space meanwhile. If it fails, it can be run again. */
  public static void run(Space from, Space to, Consumer<String> progress) {
    MeridianSpace.require(to, FeedMark.class, "carrying traffic over");
    try (Mirror old = from.mirror(CACHE_BYTES, LeftTraffic.TABLES);
        Mirror next = to.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      new CarryOver(Side.of(from, old), Side.of(to, next)).run(progress);
    }
  }

  private void run(Consumer<String> progress) {
    if (!from.graph().equals(to.graph())) {
      throw new BadInputException(
          "the spaces hold different graphs; release the same file in both with 'meridian load --replace'");
    }
    copyEdges(progress);
    progress.accept("copying incidents, origins and feeds' progress");
    from.space.scan(Match.of(Incident.class)).forEach(it -> to.space.write(to.report(it)));
    for (Origin origin : Standings.origins(from.space)) {
      Record same = Release.readLatest(to.mirror, view -> RoadIndex.of(view).define(origin));
      to.space.write(same);
    }
    copyMarks(from.space, to.space);
    from.requireSound();
    to.requireSound();
  }

  private static void copyMarks(Space from, Space to) {
    to.write(from.scan(Match.of(FeedEnd.class)).map(it -> raise(it.feed(), it.offset())).toList());
    if (MeridianSpace.has(from, FeedMark.class)) {
      to.write(
          from.scan(Match.of(FeedMark.class)).map(it -> raise(it.feed(), it.offset())).toList());
    }
  }

  private static Record raise(long feed, long offset) {
    return new FeedMark.Raise(feed, offset);
  }

  private void copyEdges(Consumer<String> progress) {
    long[] cells = from.cells();
    var pace = new Pace(progress, "copying the cells' traffic", cells.length);
    for (int first = 0; first < cells.length; first += CELLS_AT_ONCE) {
      long[] some = Arrays.copyOfRange(cells, first, Math.min(cells.length, first + CELLS_AT_ONCE));
      EdgeCopies edges =
          Release.readLatest(from.mirror, view -> EdgeCopies.of(new Tables.Mirrored(view), some));
      List<Record> changes =
          Release.readLatest(to.mirror, view -> edges.changesFor(RoadIndex.of(view)));
      to.space.write(MeridianSpace.throughDoors(to.space.spec(), to.map.map(), changes));
      pace.advance(some.length);
    }
  }
}
