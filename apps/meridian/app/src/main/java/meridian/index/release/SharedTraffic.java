package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Incident;
import meridian.rules.IncidentMend;
import meridian.rules.IncidentReport;
import meridian.rules.Stamp;
import org.jspecify.annotations.Nullable;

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

    /** Whether writing a copy could have left this fact. */
    default boolean mayStemFrom(V held, V copy) {
      return held.equals(copy);
    }
  }

  /** Facts about edges. */
  interface EdgeFacts<K> extends Facts<K, Row> {
    /** A speed without a time of observation keeps that of the speed before it. */
    @Override
    default boolean mayStemFrom(Row held, Row copy) {
      return held.weight() == copy.weight();
    }
  }

  /** An edge, by the ids of its ends. */
  public record Ends(long from, long to) {}

  /** An incident, whichever map it closes edges of. */
  public record Closing(String name, List<Long> ends, long endMillis) {
    /** Each space gets its request at another time, and counts its ttl from then. */
    private static final long MOST_MILLIS_APART = 2000;

    public static Closing of(Incident it) {
      return new Closing(it.name(), Arrays.stream(it.ends()).boxed().toList(), it.endMillis());
    }

    /** A null is an incident that is not listed. */
    public static boolean areAlike(@Nullable Closing one, @Nullable Closing other) {
      if (one == null || other == null) return one == null && other == null;
      return one.ends.equals(other.ends)
          && Math.abs(one.endMillis - other.endMillis) <= MOST_MILLIS_APART;
    }
  }

  private final Side car;
  private final Side own;
  private final double topSpeed;

  /** That of the mend in progress, or 0. */
  private int token;

  /** What has ended by this time is no fact, though its timer may be late. */
  private final LongSupplier epochMillis;

  private SharedTraffic(Side car, Side own, double topSpeed, LongSupplier epochMillis) {
    this.epochMillis = epochMillis;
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
    copy(car, own, topSpeed, isNew, isNew, progress);
  }

  /**
   * The same from a profile that services write to before this one, for the roads that the car
   * lacks. The car lists their incidents.
   */
  public static void copyEdges(
      Space earlier, Space own, double topSpeed, boolean isNew, Consumer<String> progress) {
    copy(earlier, own, topSpeed, isNew, false, progress);
  }

  private static void copy(
      Space car,
      Space own,
      double topSpeed,
      boolean isNew,
      boolean withLists,
      Consumer<String> progress) {
    try (Mirror cars = car.mirror(CACHE_BYTES, LeftTraffic.TABLES);
        Mirror owns = own.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      var copier = new SharedTraffic(Side.of(car, cars), Side.of(own, owns), topSpeed, () -> 0);
      if (withLists) {
        // The marks come first, so that the edges have all the rows that they count.
        CarryOver.copyMarks(car, own);
        settle(copier.new Incidents(), (_, _) -> false);
      }
      copier.copyEdges(isNew, progress);
      copier.car.requireSound();
      copier.own.requireSound();
    }
  }

  /** Makes some edges and incidents as the car has them, and returns the edges that were not. */
  public static Set<Ends> mend(
      Space car,
      Space own,
      double topSpeed,
      Set<Ends> edges,
      Set<Long> incidents,
      LongSupplier epochMillis) {
    try (Mirror cars = car.mirror(CACHE_BYTES, LeftTraffic.TABLES);
        Mirror owns = own.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      var mender = new SharedTraffic(Side.of(car, cars), Side.of(own, owns), topSpeed, epochMillis);
      mender.mendIncidents(incidents);
      return mender.mendEdges(edges);
    }
  }

  /**
   * A profile that is served must never go back to an older row. So its edges are marked before the
   * car is read, and a copy applies only where no feed has taken the mark off since.
   */
  private Set<Ends> mendEdges(Set<Ends> edges) {
    if (edges.isEmpty()) {
      return Set.of();
    }
    long[] cells = Release.readLatest(car.mirror(), view -> cellsOf(edges, view));
    Edges speeds = speedsIn(cells, true);
    Edges closures = closuresIn(cells);
    token = ThreadLocalRandom.current().nextInt(1, Edit.Traffic.TOKEN_END);
    speeds.write(
        edges.stream().map(it -> new Row(it.from, it.to, Edit.Traffic.MARK, Stamp.NONE)).toList(),
        false);
    Map<Ends, Optional<Row>> weights = differences(speeds, edges);
    Map<Ends, Optional<Row>> closed = differences(closures, edges);
    Map<Ends, Row> cars = closures.cars();
    // A weight lifts a closure, so that follows it in the same tuple. A stop lifts none.
    weights.keySet().forEach(edge -> closed.put(edge, find(cars, edge)));
    List<Row> rows = new ArrayList<>(speeds.rows(weights, false));
    rows.addAll(closures.rows(closed, false));
    speeds.write(speeds.rows(weights, true), true);
    speeds.write(rows, false);
    return closed.keySet();
  }

  private static <K, V> Map<K, Optional<V>> differences(Facts<K, V> facts, Set<K> keys) {
    Map<K, V> cars = facts.cars();
    Map<K, V> own = facts.own(keys);
    Map<K, Optional<V>> copies = new HashMap<>();
    keys.stream()
        .filter(key -> !find(cars, key).equals(find(own, key)))
        .forEach(key -> copies.put(key, find(cars, key)));
    return copies;
  }

  private void mendIncidents(Set<Long> ids) {
    if (ids.isEmpty()) {
      return;
    }
    long mark = ThreadLocalRandom.current().nextLong();
    var incidents = new Incidents();
    for (long id : ids) {
      own.space().write(new IncidentMend(mark, true, incidents.report(id, Optional.empty())));
    }
    own.space().freshVersion();
    Map<Long, Closing> cars = incidents.cars();
    for (long id : ids) {
      own.space().write(new IncidentMend(mark, false, incidents.report(id, find(cars, id))));
    }
  }

  /** A mend's rows each follow its token. */
  private void send(List<Record> changes) {
    List<Record> all = token == 0 ? changes : changes.stream().map(this::withToken).toList();
    own.space().write(MeridianSpace.throughDoors(own.space().spec(), own.map().map(), all));
  }

  private Record withToken(Record tuple) {
    var change = (Change) tuple;
    var rows = (Edit.Traffic) change.edit();
    return new Change(
        change.cell(),
        new Edit.Traffic(
            LongStream.concat(LongStream.of(token), LongStream.of(rows.from())).toArray(),
            LongStream.concat(LongStream.of(0), LongStream.of(rows.to())).toArray(),
            IntStream.concat(IntStream.of(Edit.Traffic.MENDING), IntStream.of(rows.weights()))
                .toArray()),
        change.feed(),
        false);
  }

  private static long[] cellsOf(Collection<Ends> edges, MirrorView view) {
    RoadIndex index = RoadIndex.of(view);
    return edges.stream()
        .map(edge -> index.segment(edge.from, edge.to))
        .filter(Objects::nonNull)
        .mapToLong(Segment::cell)
        .distinct()
        .toArray();
  }

  private boolean hasEnded(long endMillis) {
    return endMillis != 0 && endMillis <= epochMillis.getAsLong();
  }

  /** A fact that the profile has came from the feed, and stays unless the car's outranks it. */
  static <K, V> void settle(Facts<K, V> facts, BiPredicate<V, V> outranks) {
    Map<K, V> first = facts.cars();
    Map<K, Optional<V>> copies = new HashMap<>();
    Map<K, V> before = first.isEmpty() ? Map.of() : facts.own(first.keySet());
    first.forEach((key, fact) -> {
      V known = before.get(key);
      if (known == null || outranks.test(fact, known)) copies.put(key, Optional.of(fact));
    });
    save(facts, copies);
  }

  /** A copy that the feed has replaced needs no other, so this ends for a busy edge too. */
  private static <K, V> void save(Facts<K, V> facts, Map<K, Optional<V>> copies) {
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
                || (held.isPresent()
                    && it.getValue().filter(copy -> facts.mayStemFrom(held.get(), copy)).isEmpty());
          });
      copies.replaceAll((key, _) -> find(cars, key));
    }
  }

  private static <K, V> Optional<V> find(Map<K, V> facts, K key) {
    return Optional.ofNullable(facts.get(key));
  }

  /** Taking a speed away also lifts a closure, so those come second. */
  private void copyEdges(boolean isNew, Consumer<String> progress) {
    long[] cells = car.cells();
    var pace = new Pace(progress, "copying traffic", cells.length);
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      if (isNew) {
        settle(
            speedsIn(some, false),
            (cars, known) -> cars.stamp().observedMillis() > known.stamp().observedMillis());
        settle(closuresIn(some), (_, _) -> false);
      } else {
        Set<Ends> lacking = lacking(speedsIn(some, true));
        lacking.addAll(lacking(closuresIn(some)));
        var _ = mendEdges(lacking);
      }
      pace.advance(some.length);
    }
  }

  private static Set<Ends> lacking(Edges facts) {
    Set<Ends> edges = new HashSet<>(facts.cars().keySet());
    if (!edges.isEmpty()) {
      edges.removeAll(facts.own(edges).keySet());
    }
    return edges;
  }

  /** A speed gives way to a later measurement, and a weight does not, but it lifts a closure. */
  private Edges speedsIn(long[] cells, boolean asWeights) {
    return new Edges(
        cells, EdgeCopies::speeds, row -> !asWeights || row.weight() < 0, TrafficRow.RESET);
  }

  private Edges closuresIn(long[] cells) {
    return new Edges(cells, EdgeCopies::closures, _ -> false, TrafficRow.OPEN);
  }

  private final class Edges implements EdgeFacts<Ends> {
    private final long[] cells;
    private final Function<EdgeCopies, List<Row>> kind;
    private final Predicate<Row> isSpeed;
    private final int undoing;

    Edges(long[] cells, Function<EdgeCopies, List<Row>> kind, Predicate<Row> isSpeed, int undoing) {
      this.cells = cells;
      this.kind = kind;
      this.isSpeed = isSpeed;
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
      return byEnds(Release.read(own.mirror(), view -> rowsIn(view, cellsOf(keys, view))));
    }

    private List<Row> rowsIn(MirrorView view, long[] some) {
      return kind.apply(EdgeCopies.of(new Tables.Mirrored(view), some)).stream()
          .filter(row -> !hasEnded(1000 * row.stamp().endSecond()))
          .toList();
    }

    private static Map<Ends, Row> byEnds(List<Row> rows) {
      return rows.stream()
          .collect(Collectors.toMap(it -> new Ends(it.from(), it.to()), it -> it, (it, _) -> it));
    }

    @Override
    public void write(Map<Ends, Optional<Row>> facts) {
      write(rows(facts, true), true);
      write(rows(facts, false), false);
    }

    private List<Row> rows(Map<Ends, Optional<Row>> facts, boolean speeds) {
      return facts.entrySet().stream()
          .filter(it -> it.getValue().filter(isSpeed).isPresent() == speeds)
          .map(it ->
              it.getValue().orElse(new Row(it.getKey().from, it.getKey().to, undoing, Stamp.NONE)))
          .toList();
    }

    private void write(List<Row> rows, boolean feed) {
      List<Record> changes =
          Release.readLatest(
              own.mirror(), view -> EdgeCopies.changes(rows, feed, RoadIndex.of(view)));
      send(changes);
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

    private Map<Long, Closing> listed(Space space) {
      return space
          .scan(Match.of(Incident.class))
          .filter(it -> !hasEnded(it.endMillis()))
          .collect(Collectors.toMap(Incident::id, Closing::of));
    }

    @Override
    public void write(Map<Long, Optional<Closing>> facts) {
      List<Record> reports = new ArrayList<>();
      facts.forEach((id, closing) -> reports.add(report(id, closing)));
      new Upload(own.space().async()::write, 1).all(reports.stream());
    }

    private IncidentReport report(long id, Optional<Closing> closing) {
      return closing
          .map(it -> report(id, it))
          .orElseGet(() -> IncidentReport.ending(own.map().map(), id));
    }

    private IncidentReport report(long id, Closing it) {
      long[] ends = it.ends.stream().mapToLong(end -> end).toArray();
      return own.report(new Incident(id, it.name, ends, it.endMillis, new long[0], 0));
    }
  }
}
