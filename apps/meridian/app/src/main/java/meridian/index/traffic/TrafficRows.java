package meridian.index.traffic;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleToIntFunction;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.graph.TrafficCsv.Speed;
import meridian.graph.TrafficRow;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.region.Errand.Verdict;
import meridian.index.region.Far;
import meridian.index.street.Ways;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.RoadPlace;
import meridian.rules.Shape;
import meridian.rules.Stamp;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/** Judges a request's rows against one map, which may be retired, and turns them into tuples. */
public final class TrafficRows {
  /** What a row, which counts from 0, says of one of the map's own segments. */
  public record Taken(int row, EdgeCopies.Row road, double metres, RoadPlace place) {}

  /** A row for a segment that the map lacks. A speed's weight depends on the segment's metres. */
  public record Missed(int row, long from, long to, DoubleToIntFunction weight, Stamp stamp) {
    public Taken takenAt(RoadPlace place) {
      double metres = metres(place);
      return new Taken(
          row, new EdgeCopies.Row(from, to, weight.applyAsInt(metres), stamp), metres, place);
    }
  }

  /** What a map has made of some rows. */
  public record Told(List<Taken> taken, List<Missed> missed) {
    public Told() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  private record Ends(long from, long to) {}

  private final Tables tables;
  private final Nodes nodes;
  private final IntPredicate wanted;

  /** In km/h, or 0. */
  private final double topSpeed;

  private final @Nullable Told listener;

  /** Whether rows that no other region's service has judged are taken to be of loaded edges. */
  private boolean trusts;

  private int trustedCount;

  /** Rows that are not {@code wanted} are left out without a remark. */
  public TrafficRows(Nodes nodes, IntPredicate wanted) {
    this(nodes, wanted, 0, null);
  }

  private TrafficRows(Nodes nodes, IntPredicate wanted, double topSpeed, @Nullable Told listener) {
    this.listener = listener;
    this.topSpeed = topSpeed;
    this.tables = nodes.tables();
    this.nodes = nodes;
    this.wanted = wanted;
  }

  /** The same for a profile that no row makes faster than so many km/h; 0 sets no bound. */
  public TrafficRows cappedAt(double speed) {
    return speed == topSpeed ? this : new TrafficRows(nodes, wanted, speed, listener);
  }

  /** The same, which also tells of each row that it takes, or whose segment it lacks. */
  public TrafficRows telling(Told told) {
    return new TrafficRows(nodes, wanted, topSpeed, told);
  }

  private void tell(int row, long from, long to, int weight, Stamp stamp, Segment segment) {
    if (listener != null) {
      listener.taken.add(
          new Taken(
              row, new EdgeCopies.Row(from, to, weight, stamp), metres(segment), place(segment)));
    }
  }

  /**
   * What another map's weight for a road of so many metres comes to here. It keeps its speed if the
   * length differs, and stays within the top speed.
   */
  public int fitted(int weight, double metres, Segment segment) {
    if (weight < 0) {
      return weight;
    }
    double own = metres(segment);
    boolean isSame = !(metres > 0) || Earth.isSameLength(metres, own);
    int scaled =
        isSame ? weight : Math.clamp(Math.round(weight * own / metres), 0, Integer.MAX_VALUE);
    return capped(scaled, new Verdict(segment, true, own));
  }

  private int capped(int weight, Verdict verdict) {
    return topSpeed == 0 || weight < 0
        ? weight
        : Math.max(weight, Earth.millis(verdict.metres(), topSpeed));
  }

  /** Unless {@code add} is set, a map rejects the rows that name none of its segments. */
  public TrafficBatch weights(List<TrafficRow> rows, boolean add) {
    var sorter = new TrafficBatch.Sorter(rows.size(), false);
    var verdicts =
        new Verdicts(rows.size(), i -> rows.get(i).from(), i -> rows.get(i).to(), topSpeed > 0);
    Set<Ends> newEdges = new HashSet<>();
    for (int i = 0; i < rows.size(); i++) {
      if (!wanted.test(i)) {
        continue;
      }
      TrafficRow row = rows.get(i);
      Verdict verdict = verdicts.of(i);
      if (listener != null && (verdict == null || !verdict.loaded())) {
        listener.missed.add(new Missed(i, row.from(), row.to(), _ -> row.weight(), Stamp.NONE));
      }
      if (verdict == null) {
        sorter.reject(i, unknownVertex(row.from(), row.to()));
        continue;
      }
      Segment segment = verdict.segment();
      if (verdict.loaded()) {
        sorter.add(i, segment, capped(row.weight(), verdict));
        tell(i, row.from(), row.to(), row.weight(), Stamp.NONE, segment);
      } else if (nodes.isMap() && !add) {
        sorter.reject(i, unknownSegment(row.from(), row.to()) + "; add=true allows such rows");
      } else if (mayOpenZone(row, segment)) {
        sorter.reject(
            i,
            "this segment could open a zone to through traffic on a map that an earlier release loaded; reload the map with 'meridian load --replace'");
      } else {
        sorter.add(i, segment, row.weight());
        warn(sorter, i, row);
        if (row.weight() >= 0) {
          noteNew(segment, newEdges);
        }
      }
    }
    return sorter.finish(
        newEdges.stream().flatMapToLong(ends -> LongStream.of(ends.from(), ends.to())).toArray());
  }

  /**
   * As {@link #weights}, without fetching other regions' cells, for a graph that is no map. There a
   * verdict changes no tuple, and only decides a warning and the count of new edges.
   */
  public TrafficBatch weightsOnTrust(List<TrafficRow> rows) {
    var trusting = new TrafficRows(nodes, wanted);
    trusting.trusts = true;
    TrafficBatch batch = trusting.weights(rows, true);
    return trusting.trustedCount == 0
        ? batch
        : batch.warnedOf(
            List.of(
                "%d rows were saved without checking that their edges were loaded, since no service of their region answers"
                    .formatted(trusting.trustedCount)));
  }

  /**
   * The tuples of {@link #weights}, without reading any cell, for a graph that is no map. It has no
   * remarks, and counts every edge between cells as new.
   */
  public TrafficBatch draft(List<TrafficRow> rows) {
    var sorter = new TrafficBatch.Sorter(rows.size(), false);
    var betweenCells = new LongArrayList();
    for (int i = 0; i < rows.size(); i++) {
      TrafficRow row = rows.get(i);
      Segment segment = wanted.test(i) ? nodes.segment(row.from(), row.to()) : null;
      if (segment != null) {
        sorter.add(i, segment, row.weight());
        if (Names.home(segment.tails()[0]) != Names.home(segment.heads()[0])) {
          betweenCells.add(segment.tails()[0], segment.heads()[0]);
        }
      }
    }
    return sorter.finish(betweenCells.toArray());
  }

  /** Which of so many equal spans of the map's cells has a node; 0 if it is unknown. */
  public int sector(long id, int count) {
    long vertex = nodes.find(id);
    if (vertex < 0) {
      return 0;
    }
    long first = nodes.catalog().firstCell();
    long cells = Names.number(nodes.catalog().root()) - first + 1;
    return (int) ((Names.number(Names.home(vertex)) - first) * count / cells);
  }

  /** A segment that was added before may still be closed or reset. */
  private boolean mayOpenZone(TrafficRow row, Segment added) {
    return nodes.isMap()
        && !nodes.countsCrossings()
        && (row.weight() >= 0 || row.weight() == TrafficRow.OPEN)
        && row.from() != row.to()
        && (isNearOldZone(added.tails()[0]) || isNearOldZone(added.heads()[0]));
  }

  /**
   * Up to 0.4.0 a node in, at or behind a zone had copies, but their labels did not always say why.
   * Those of its neighbours do.
   */
  private boolean isNearOldZone(long vertex) {
    long[] labels = tables.places(Names.home(vertex)).ids();
    return Copy.places(labels, Names.index(vertex)).anyMatch(place -> Copy.isCopy(labels[place]))
        && Arrays.stream(labels)
            .anyMatch(label -> Copy.has(label, Copy.FROM_ZONE | Copy.PHASED | Copy.AREA));
  }

  private static void warn(TrafficBatch.Sorter sorter, int number, TrafficRow row) {
    String lack = "no edge from " + row.from() + " to " + row.to() + " was loaded, so this row ";
    if (row.from() == row.to()) {
      sorter.warn(number, "an edge from a vertex to itself is ignored");
    } else if (row.weight() >= 0) {
      sorter.warn(number, lack + "adds it");
    } else if (row.weight() == TrafficRow.CLOSED) {
      sorter.warn(number, lack + "closes nothing, unless traffic has added it");
    }
  }

  private void noteNew(Segment segment, Set<Ends> newEdges) {
    Shape shape = tables.shape(segment.cell());
    for (int edge = 0; edge < segment.tails().length; edge++) {
      long tail = segment.tails()[edge];
      long head = segment.heads()[edge];
      if (tail != head && shape.slot(tail, head) < 0) {
        newEdges.add(new Ends(Math.min(tail, head), Math.max(tail, head)));
      }
    }
  }

  /**
   * Unlike a weight, a speed adds no edge: feeds list both directions of one-way streets.
   *
   * @param stamp the request's, whose time of observation a row's own replaces
   */
  public TrafficBatch speeds(List<Speed> speeds, Stamp stamp) {
    var sorter = new TrafficBatch.Sorter(speeds.size(), true);
    var verdicts =
        new Verdicts(speeds.size(), i -> speeds.get(i).from(), i -> speeds.get(i).to(), true);
    for (int i = 0; i < speeds.size(); i++) {
      if (!wanted.test(i)) {
        continue;
      }
      Speed speed = speeds.get(i);
      Verdict verdict = verdicts.of(i);
      double rate = speed.kilometresPerHour();
      if (verdict == null || !verdict.loaded()) {
        sorter.reject(i, unknownSegment(speed.from(), speed.to()));
        if (listener != null) {
          listener.missed.add(
              new Missed(
                  i, speed.from(), speed.to(), it -> weight(speed, it), stampOf(speed, stamp)));
        }
      } else if (speed.mayBeTurn() && isLoaded(nodes.segment(speed.to(), (long) rate))) {
        sorter.reject(
            i, "this reads as a turn penalty, from,via,to,seconds; as a speed, write it " + rate);
      } else {
        add(sorter, i, speed.from(), speed.to(), verdict, speed, stamp);
      }
    }
    return sorter.finish(TrafficBatch.NO_ENDS);
  }

  private void add(
      TrafficBatch.Sorter sorter,
      int row,
      long from,
      long to,
      Verdict verdict,
      Speed speed,
      Stamp stamp) {
    int weight = capped(weight(speed, verdict.metres()), verdict);
    Stamp own = stampOf(speed, stamp);
    sorter.add(row, verdict.segment(), weight, own);
    tell(row, from, to, weight, own, verdict.segment());
  }

  private static int weight(Speed speed, double metres) {
    double rate = speed.kilometresPerHour();
    return rate == 0 ? TrafficRow.CLOSED : Earth.millis(metres, rate);
  }

  private static Stamp stampOf(Speed speed, Stamp requests) {
    return speed.observedMillis() == 0
        ? requests
        : new Stamp(requests.endSecond(), speed.observedMillis());
  }

  /**
   * The same for rows that each name one direction of a way.
   *
   * @param counted is told how many segments the rows have so far, and may refuse more
   */
  public TrafficBatch waySpeeds(List<Speed> speeds, Stamp stamp, Ways ways, IntConsumer counted) {
    var sorter = new TrafficBatch.Sorter(speeds.size(), true);
    var ends = new LongArrayList();
    int[] firstSegment = new int[speeds.size() + 1];
    ways.prefetch(speeds.stream().mapToLong(Speed::from).toArray());
    for (int i = 0; i < speeds.size(); i++) {
      Speed speed = speeds.get(i);
      firstSegment[i + 1] =
          firstSegment[i] + ways.segments(speed.from(), speed.to() == Speed.FORWARD, ends::add);
      counted.accept(firstSegment[i + 1]);
    }
    var verdicts =
        new Verdicts(ends.size() / 2, i -> ends.get(2 * i), i -> ends.get(2 * i + 1), true);
    for (int i = 0; i < speeds.size(); i++) {
      if (!wanted.test(i)) {
        continue;
      }
      Speed speed = speeds.get(i);
      boolean taken = false;
      for (int segment = firstSegment[i]; segment < firstSegment[i + 1]; segment++) {
        Verdict verdict = verdicts.of(segment);
        if (verdict != null && verdict.loaded()) {
          add(sorter, i, ends.get(2 * segment), ends.get(2 * segment + 1), verdict, speed, stamp);
          taken = true;
        }
      }
      if (!taken) {
        String direction = speed.to() == Speed.FORWARD ? "forward" : "backward";
        sorter.reject(i, "unknown way " + speed.from() + ", or no car drives it " + direction);
      }
    }
    return sorter.finish(TrafficBatch.NO_ENDS);
  }

  /**
   * An incident, as one row. It is refused whole if it names a vertex or a map's segment that is
   * unknown.
   *
   * @param ends the two ids of each of its edges
   * @param excused the edges, by their places, that may be unknown since another profile has them
   */
  public TrafficBatch incident(
      long id, String name, long[] ends, long endMillis, IntPredicate excused) {
    @Nullable Verdict[] verdicts =
        judge(ends.length / 2, i -> ends[2 * i], i -> ends[2 * i + 1], false);
    List<String> warnings = new ArrayList<>();
    for (int i = 0; i < verdicts.length; i++) {
      long from = ends[2 * i];
      long to = ends[2 * i + 1];
      Verdict verdict = verdicts[i];
      if (excused.test(i)) {
        continue;
      }
      if (verdict == null) {
        throw new BadInputException("edge " + (i + 1) + ": " + unknownVertex(from, to));
      }
      if (!verdict.loaded() && nodes.isMap()) {
        throw new BadInputException("edge " + (i + 1) + ": " + unknownSegment(from, to));
      }
      if (!verdict.loaded()) {
        warnings.add(
            "no edge from %d to %d was loaded, so the incident closes it only if traffic adds it"
                .formatted(from, to));
      }
    }
    IncidentReport report = report(id, name, ends, endMillis, verdicts);
    return TrafficBatch.ofTuples(1, wanted, _ -> report).warnedOf(warnings);
  }

  /**
   * The blocks of an incident that may be older than the map: one for each pair of its vertices
   * that the map has, since traffic may add an edge that is missing.
   */
  public IncidentReport blocksOfListed(long id, long[] ends) {
    return report(
        id,
        "",
        TrafficBatch.NO_ENDS,
        0,
        judge(ends.length / 2, i -> ends[2 * i], i -> ends[2 * i + 1], false));
  }

  private IncidentReport report(
      long id, String name, long[] ends, long endMillis, @Nullable Verdict[] verdicts) {
    Map<Long, List<Segment>> byCell = new TreeMap<>();
    for (Verdict verdict : verdicts) {
      if (verdict != null) {
        byCell
            .computeIfAbsent(verdict.segment().cell(), _ -> new ArrayList<>())
            .add(verdict.segment());
      }
    }
    long[] cells = byCell.keySet().stream().mapToLong(cell -> cell).toArray();
    return new IncidentReport(
        nodes.catalog().map(),
        new Incident(id, name, ends, endMillis, cells, 0),
        byCell.entrySet().stream()
            .map(it -> new Change(it.getKey(), blocks(id, it.getValue())))
            .toList());
  }

  private static Edit.Traffic blocks(long incident, List<Segment> segments) {
    var tails = LongArrayList.from(incident);
    var heads = LongArrayList.from(0);
    for (Segment segment : segments) {
      tails.add(segment.tails());
      heads.add(segment.heads());
    }
    int[] weights = new int[tails.size()];
    Arrays.fill(weights, Edit.Traffic.BLOCK);
    weights[0] = Edit.Traffic.INCIDENT;
    return new Edit.Traffic(tails.toArray(), heads.toArray(), weights);
  }

  /** Judges rows a part at a time, since a verdict takes many times the bytes of its row. */
  private final class Verdicts {
    private static final int AT_ONCE = 25_000;

    private final int rows;
    private final IntToLongFunction from;
    private final IntToLongFunction to;
    private final boolean measured;
    private @Nullable Verdict[] part = {};
    private int partsFirst;

    Verdicts(int rows, IntToLongFunction from, IntToLongFunction to, boolean measured) {
      this.rows = rows;
      this.from = from;
      this.to = to;
      this.measured = measured;
    }

    /** The rows must be asked for in order. */
    @Nullable Verdict of(int row) {
      if (row >= partsFirst + part.length) {
        partsFirst = row;
        part =
            judge(
                Math.min(AT_ONCE, rows - row),
                i -> from.applyAsLong(row + i),
                i -> to.applyAsLong(row + i),
                measured);
      }
      return part[row - partsFirst];
    }
  }

  /** Null for a row with an unknown vertex. Other regions judge their own rows. */
  private @Nullable Verdict[] judge(
      int rows, IntToLongFunction from, IntToLongFunction to, boolean measured) {
    Far far = tables.far(nodes.catalog());
    @Nullable Verdict[] verdicts =
        far == null ? new Verdict[rows] : far.judge(rows, from, to, measured);
    if (far != null && (trusts || nodes.isMap())) {
      standIn(far, verdicts, from, to);
    }
    judgeHere(verdicts, from, to, measured);
    return verdicts;
  }

  /** Trusts the other regions' rows that are left, or else fetches their cells all at once. */
  private void standIn(
      Far far, @Nullable Verdict[] verdicts, IntToLongFunction from, IntToLongFunction to) {
    var shapes = new LongHashSet();
    var places = new LongHashSet();
    for (int i = 0; i < verdicts.length; i++) {
      long tail = verdicts[i] == null ? nodes.find(from.applyAsLong(i)) : -1;
      long head = tail < 0 ? -1 : nodes.find(to.applyAsLong(i));
      if (head < 0 || far.isHeld(Names.entry(tail, head))) {
        continue;
      }
      if (trusts) {
        verdicts[i] = new Verdict(Segment.single(tail, head), tail != head, 0);
        trustedCount++;
      } else {
        shapes.add(Names.key(Names.entry(tail, head)));
        places.addAll(Names.key(Names.home(tail)), Names.key(Names.home(head)));
      }
    }
    tables.prefetch(Shape.class, shapes.toArray());
    tables.prefetch(Places.class, places.toArray());
  }

  /** Fills in the missing verdicts. A cold cache fetches their cells together. */
  public void judgeHere(
      @Nullable Verdict[] verdicts,
      IntToLongFunction from,
      IntToLongFunction to,
      boolean measured) {
    @Nullable Segment[] segments = new Segment[verdicts.length];
    var shapes = new LongObjectHashMap<@Nullable Shape>();
    for (int i = 0; i < verdicts.length; i++) {
      if (verdicts[i] == null) {
        segments[i] = nodes.segment(from.applyAsLong(i), to.applyAsLong(i));
      }
    }
    for (Segment segment : segments) {
      if (segment != null) {
        shapes.put(segment.cell(), null);
      }
    }
    long[] cells = shapes.keys().toArray();
    long[] keys = Arrays.stream(cells).map(Names::key).toArray();
    tables.prefetch(Shape.class, keys);
    if (measured) {
      tables.prefetch(Places.class, keys);
    }
    for (long cell : cells) {
      shapes.put(cell, tables.shape(cell));
    }
    for (int i = 0; i < verdicts.length; i++) {
      Segment segment = segments[i];
      if (segment != null) {
        boolean loaded = isLoaded(Objects.requireNonNull(shapes.get(segment.cell())), segment);
        verdicts[i] = new Verdict(segment, loaded, measured && loaded ? metres(segment) : 0);
      }
    }
  }

  /** Whether traffic has added a segment that the map lacks. */
  public boolean isAdded(Segment segment) {
    long tail = segment.tails()[0];
    long head = segment.heads()[0];
    Weights weights = tables.weights(segment.cell());
    int slot = tables.shape(segment.cell()).slot(tail, head);
    return (slot >= 0 && weights.edges()[slot] >= 0)
        || weights.allClosures().stream().anyMatch(it -> it.from() == tail && it.to() == head);
  }

  public double metres(Segment segment) {
    return metres(place(segment));
  }

  private static double metres(RoadPlace at) {
    return Earth.metres(at.fromLongitude(), at.fromLatitude(), at.toLongitude(), at.toLatitude());
  }

  public RoadPlace place(Segment segment) {
    long tail = segment.tails()[0];
    long head = segment.heads()[0];
    Places from = tables.places(Names.home(tail));
    Places to = Names.home(head) == Names.home(tail) ? from : tables.places(Names.home(head));
    return new RoadPlace(
        from.longitudes()[Names.index(tail)],
        from.latitudes()[Names.index(tail)],
        to.longitudes()[Names.index(head)],
        to.latitudes()[Names.index(head)]);
  }

  private boolean isLoaded(@Nullable Segment segment) {
    return segment != null && isLoaded(tables.shape(segment.cell()), segment);
  }

  private static boolean isLoaded(Shape cell, Segment segment) {
    return cell.loaded(segment.tails()[0], segment.heads()[0]) >= 0;
  }

  private String unknownVertex(long from, long to) {
    return "unknown vertex " + (nodes.knows(from) ? to : from);
  }

  private static String unknownSegment(long from, long to) {
    return "unknown segment " + from + " to " + to;
  }
}
