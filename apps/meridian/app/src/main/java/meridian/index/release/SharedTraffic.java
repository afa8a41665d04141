package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.graph.Pace;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.index.load.Upload;
import meridian.index.release.CarryOver.Side;
import meridian.index.traffic.EdgeCopies;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.index.traffic.Segment;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.Stamp;

/**
 * Gives a profile the traffic that the car had before services began to send it to both. Feeds go
 * on meanwhile, so a copy may land on top of a newer row. Services write to the car first, and so a
 * copy is right if the car still says the same once it is saved. If not, it is made again.
 */
public final class SharedTraffic {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int CELLS_AT_ONCE = 500;

  /** One kind of fact that both spaces hold. */
  interface Facts<K, V> {
    /** As they are now. */
    Map<K, V> cars();

    /** The profile's, as they are now, for these keys and perhaps more. */
    Map<K, V> own(Set<K> keys);

    /** An empty one takes the fact away. */
    void write(Map<K, Optional<V>> facts);
  }

  private record Ends(long from, long to) {}

  private record Closing(String name, List<Long> ends, long endMillis) {}

  private final Side car;
  private final Side own;
  private final double topSpeed;

  private SharedTraffic(Side car, Side own, double topSpeed) {
    this.car = car;
    this.own = own;
    this.topSpeed = topSpeed;
  }

  /**
   * Returns when the profile has it all.
   *
   * @param isNew false after a release, when the profile lacks only the traffic of its new edges
   */
  public static void copy(
      Space car, Space own, double topSpeed, boolean isNew, Consumer<String> progress) {
    try (Mirror cars = car.mirror(CACHE_BYTES, LeftTraffic.TABLES);
        Mirror owns = own.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      var copier = new SharedTraffic(Side.of(car, cars), Side.of(own, owns), topSpeed);
      if (isNew) {
        // The marks come first, so that the edges have all the rows that they count.
        CarryOver.copyMarks(car, own);
        settle(copier.new Incidents(), (_, _) -> false);
      }
      copier.copyEdges(progress);
      copier.car.requireSound();
      copier.own.requireSound();
    }
  }

  /**
   * A fact that the profile has came from the feed, and stays unless the car's outranks it. So does
   * one that has replaced a copy, which is how this ends for an edge that changes all the time.
   */
  static <K, V> void settle(Facts<K, V> facts, BiPredicate<V, V> outranks) {
    Map<K, V> first = facts.cars();
    Map<K, Optional<V>> copies = new HashMap<>();
    Map<K, V> before = first.isEmpty() ? Map.of() : facts.own(first.keySet());
    first.forEach((key, fact) -> {
      V known = before.get(key);
      if (known == null || outranks.test(fact, known)) copies.put(key, Optional.of(fact));
    });
    while (!copies.isEmpty()) {
      facts.write(copies);
      Map<K, V> cars = facts.cars();
      copies.entrySet().removeIf(it -> it.getValue().equals(find(cars, it.getKey())));
      Map<K, V> own = copies.isEmpty() ? Map.of() : facts.own(copies.keySet());
      copies
          .entrySet()
          .removeIf(it -> {
            Optional<V> held = find(own, it.getKey());
            return held.equals(find(cars, it.getKey()))
                || (held.isPresent() && !held.equals(it.getValue()));
          });
      copies.replaceAll((key, _) -> find(cars, key));
    }
  }

  private static <K, V> Optional<V> find(Map<K, V> facts, K key) {
    return Optional.ofNullable(facts.get(key));
  }

  /** Taking a speed away also lifts a closure, so those come second. */
  private void copyEdges(Consumer<String> progress) {
    long[] cells = car.cells();
    var pace = new Pace(progress, "copying the car's traffic", cells.length);
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      settle(
          new Edges(some, EdgeCopies::speeds, true, TrafficRow.RESET),
          (cars, known) -> cars.stamp().observedMillis() > known.stamp().observedMillis());
      settle(new Edges(some, EdgeCopies::closures, false, TrafficRow.OPEN), (_, _) -> false);
      pace.advance(some.length);
    }
  }

  private final class Edges implements Facts<Ends, Row> {
    private final long[] cells;
    private final Function<EdgeCopies, List<Row>> kind;
    private final boolean areSpeeds;
    private final int undoing;

    Edges(long[] cells, Function<EdgeCopies, List<Row>> kind, boolean areSpeeds, int undoing) {
      this.cells = cells;
      this.kind = kind;
      this.areSpeeds = areSpeeds;
      this.undoing = undoing;
    }

    @Override
    public Map<Ends, Row> cars() {
      List<Row> rows = Release.read(car.mirror(), view -> rowsIn(view, cells));
      return byEnds(
          Release.readLatest(
              own.mirror(),
              view -> RoadIndex.of(view).rows(_ -> true).cappedAt(topSpeed).fitted(rows)));
    }

    @Override
    public Map<Ends, Row> own(Set<Ends> keys) {
      return byEnds(
          Release.read(
              own.mirror(),
              view -> {
                RoadIndex index = RoadIndex.of(view);
                return rowsIn(
                    view,
                    keys.stream()
                        .map(edge -> index.segment(edge.from, edge.to))
                        .filter(Objects::nonNull)
                        .mapToLong(Segment::cell)
                        .distinct()
                        .toArray());
              }));
    }

    private List<Row> rowsIn(MirrorView view, long[] some) {
      return kind.apply(EdgeCopies.of(new Tables.Mirrored(view), some));
    }

    private static Map<Ends, Row> byEnds(List<Row> rows) {
      return rows.stream()
          .collect(Collectors.toMap(it -> new Ends(it.from(), it.to()), it -> it, (it, _) -> it));
    }

    @Override
    public void write(Map<Ends, Optional<Row>> facts) {
      List<Row> set = new ArrayList<>();
      List<Row> undone = new ArrayList<>();
      facts.forEach((edge, row) ->
          row.ifPresentOrElse(
              set::add, () -> undone.add(new Row(edge.from, edge.to, undoing, Stamp.NONE))));
      write(set, areSpeeds);
      write(undone, false);
    }

    private void write(List<Row> rows, boolean feed) {
      List<Record> changes =
          Release.readLatest(
              own.mirror(), view -> EdgeCopies.changes(rows, feed, RoadIndex.of(view)));
      own.space().write(MeridianSpace.throughDoors(own.space().spec(), own.map().map(), changes));
    }
  }

  private final class Incidents implements Facts<Long, Closing> {
    @Override
    public Map<Long, Closing> cars() {
      return listed(car.space());
    }

    @Override
    public Map<Long, Closing> own(Set<Long> keys) {
      return listed(own.space());
    }

    private static Map<Long, Closing> listed(Space space) {
      return space
          .scan(Match.of(Incident.class))
          .collect(
              Collectors.toMap(
                  Incident::id,
                  it ->
                      new Closing(
                          it.name(), Arrays.stream(it.ends()).boxed().toList(), it.endMillis())));
    }

    @Override
    public void write(Map<Long, Optional<Closing>> facts) {
      List<Record> reports = new ArrayList<>();
      facts.forEach((id, closing) ->
          reports.add(
              closing
                  .map(it -> report(id, it))
                  .orElseGet(() -> IncidentReport.ending(own.map().map(), id))));
      new Upload(own.space().async()::write, 1).all(reports.stream());
    }

    private IncidentReport report(long id, Closing it) {
      long[] ends = it.ends.stream().mapToLong(end -> end).toArray();
      return own.report(new Incident(id, it.name, ends, it.endMillis, new long[0], 0));
    }
  }
}
