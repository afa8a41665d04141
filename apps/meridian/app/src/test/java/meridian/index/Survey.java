package meridian.index;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.generate.Country;
import meridian.generate.Lookup;
import meridian.generate.LookupStream;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.Dimacs;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.search.KeptClimbs;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.HdrHistogram.Histogram;

/**
 * Measures the index alone, on one thread with no cluster: its size, the work of the main job's
 * traffic, and the time of its lookups. docs/internals/benchmarks.md has the command.
 */
final class Survey extends Interpreter {
  private static final int LEVELS = 16;
  private static final int LOOKUPS_PER_RUN = 10_000;

  private final LongAdder storedBytes = new LongAdder();
  private final Map<Long, Long> bytesByKey = new ConcurrentHashMap<>();
  private final long[] tasks = new long[LEVELS];
  private final long[] nanos = new long[LEVELS];
  private final long[] longestNanos = new long[LEVELS];
  private final long[] rewrittenBytes = new long[LEVELS];
  private final long[] changedBytes = new long[LEVELS];
  private final long[] sentBytes = new long[LEVELS];

  /** A task loads its whole cell, so all of the cell's vertices count as touched. */
  private final long[] vertices = new long[LEVELS];

  private final List<Runnable> comparisons = new ArrayList<>();

  /** Arguments: edges to generate or a .gr file; then a .co file, "grid", "shuffled" and so on. */
  public static void main(String[] arguments) {
    List<String> words = List.of(arguments);
    long seed = Long.getLong("seed", 1);
    Graph graph = graph(words, seed);
    Workload workload = Workload.of(graph, seed);
    List<Origin> origins = workload.origins();
    var usual = CellTree.Sizes.USUAL;
    var sizes =
        new CellTree.Sizes(
            Integer.getInteger("leaf", usual.leaf()),
            Integer.getInteger("growth", usual.growth()),
            usual.widestBoundary());
    Survey survey = new Survey();
    long began = System.nanoTime();
    survey.load(
        words.contains("no-coordinates") ? graph.withCoordinates(null) : graph, origins, sizes);
    System.out.printf(
        "%,d vertices, %,d edges: built in %.1f s, %,d MB%n",
        graph.vertexCount(),
        graph.edgeCount(),
        (System.nanoTime() - began) / 1e9,
        survey.storedBytes.sum() >> 20);
    survey.describeCells();
    TrafficStream traffic = workload.traffic(seed);
    survey.runs(traffic, Integer.getInteger("run", 10_000), Integer.getInteger("runs", 10));
    int lone = Integer.getInteger("lone", 1000);
    survey.loneUpdates(
        "main job's", Stream.generate(() -> traffic.next().row()).limit(lone).toList());
    survey.loneUpdates(
        "hub's", Stream.generate(() -> traffic.nextAtHub().row()).limit(lone).toList());
    survey.loneUpdates("busiest roads' closure", survey.busiestRoads(workload, seed, lone));
    survey.lookups(workload.lookups(origins, seed), Integer.getInteger("lookups", 100_000));
    var random = new SplittableRandom(seed);
    Supplier<TrafficRow> newEdge =
        () ->
            new TrafficRow(
                graph.ids()[random.nextInt(graph.vertexCount())],
                graph.ids()[random.nextInt(graph.vertexCount())],
                3_600_000);
    survey.loneUpdates("new edge's", Stream.generate(newEdge).limit(lone / 20).toList());
    if (words.contains("new-edges")) {
      for (int count : new int[] {250, 700, 9000}) {
        survey.apply(Stream.generate(newEdge).limit(count).toList());
        System.out.printf("after %d more new edges between distant places:%n", count);
        survey.describeCells();
        survey.lookups(workload.lookups(origins, seed), 1000);
      }
    }
  }

  private static Graph graph(List<String> words, long seed) {
    if (!words.getFirst().matches("[0-9]+")) {
      Path coordinates =
          words.stream().filter(word -> word.contains(".co")).map(Path::of).findAny().orElse(null);
      return Dimacs.read(Path.of(words.getFirst()), coordinates);
    }
    int edges = Integer.parseInt(words.getFirst());
    return Country.generate(
        new Country.Plan(
            edges,
            seed,
            words.contains("far-hubs") ? 2 : 1,
            Country.Plan.usualHubEdges(edges),
            words.contains("far-hubs"),
            words.contains("grid"),
            words.contains("shuffled")));
  }

  private void describeCells() {
    List<List<Shape>> levels = Stream.<List<Shape>>generate(ArrayList::new).limit(LEVELS).toList();
    List<Long> cells = new ArrayList<>(List.of(get(Catalog.class, 0).root()));
    while (!cells.isEmpty()) {
      Shape shape = shape(cells.removeLast());
      levels.get(Names.level(shape.cell())).add(shape);
      Arrays.stream(shape.children().cells()).forEach(cells::add);
    }
    describePartitions(levels);
    System.out.println(
        "level   cells  open  own mean/max  boundary mean/max        arcs    triangles");
    for (List<Shape> level : levels) {
      if (!level.isEmpty()) {
        var own = level.stream().mapToInt(Shape::own).summaryStatistics();
        var boundary =
            level.stream().mapToInt(s -> s.vertices().length - s.own()).summaryStatistics();
        System.out.printf(
            "%5d %7d %5d %7.0f/%-5d %11.0f/%-5d %,11d %,12d%n",
            Names.level(level.getFirst().cell()),
            level.size(),
            level.stream().filter(Shape::open).count(),
            own.getAverage(),
            own.getMax(),
            boundary.getAverage(),
            boundary.getMax(),
            level.stream().mapToLong(s -> weights(s.cell()).up().size()).sum(),
            level.stream().mapToLong(Survey::triangles).sum());
      }
    }
  }

  private void describePartitions(List<List<Shape>> levels) {
    long[] bytes = new long[PARTITIONS];
    levels.stream()
        .flatMap(List::stream)
        .forEach(
            shape -> bytes[partitionOf(shape.cell())] += bytesByKey.get(Names.key(shape.cell())));
    var spread = Arrays.stream(bytes).summaryStatistics();
    System.out.printf(
        "%d partitions, MB: first %.1f, least %.1f, mean %.1f, most %.1f%n",
        PARTITIONS,
        bytes[0] / 1e6,
        spread.getMin() / 1e6,
        spread.getAverage() / 1e6,
        spread.getMax() / 1e6);
  }

  private static long triangles(Shape shape) {
    long triangles = 0;
    for (int v = 0; !shape.open() && v < shape.own(); v++) {
      triangles += shape.arcs().count(v) * (shape.arcs().count(v) - 1L) / 2;
    }
    return triangles;
  }

  private void runs(TrafficStream traffic, int updates, int count) {
    for (int run = -count; run < count; run++) {
      if (run <= 0) {
        resetCounts();
      }
      apply(Stream.generate(() -> traffic.next().row()).limit(updates).toList());
    }
    System.out.printf("a run of %,d updates:%n", updates);
    System.out.println("level   tasks      ms  longest ms  rewritten KB  changed KB  received KB");
    for (int level = 0; level < LEVELS; level++) {
      if (tasks[level] > 0) {
        System.out.printf(
            "%5d %7d %7.1f %11.2f %13d %11d %12d%n",
            level,
            tasks[level] / count,
            nanos[level] / 1e6 / count,
            longestNanos[level] / 1e6,
            rewrittenBytes[level] / count / 1024,
            changedBytes[level] / count / 1024,
            sentBytes[level] / count / 1024);
      }
    }
    System.out.printf(
        "per update: %.2f tasks, %.1f us, %d bytes changed%n",
        (double) Arrays.stream(tasks).sum() / count / updates,
        Arrays.stream(nanos).sum() / 1e3 / count / updates,
        Arrays.stream(changedBytes).sum() / count / updates);
  }

  /** Closes and restores, one at a time, the edges that most cross-country routes use. */
  private List<TrafficRow> busiestRoads(Workload workload, long seed, int count) {
    RoadIndex index = new RoadIndex(this);
    Map<TrafficRow, Integer> uses = new HashMap<>();
    LookupStream lookups = workload.lookups(workload.origins(), seed + 1);
    Stream.generate(lookups::next)
        .filter(lookup -> lookup.kind() == Lookup.Kind.COUNTRY)
        .limit(count / 4)
        .map(lookup -> index.route(lookup.from(), lookup.to(), true).path())
        .forEach(path -> {
          for (int i = 1; i < path.length; i++) {
            uses.merge(new TrafficRow(path[i - 1], path[i], TrafficRow.CLOSED), 1, Integer::sum);
          }
        });
    return uses.entrySet().stream()
        .sorted(Map.Entry.<TrafficRow, Integer>comparingByValue().reversed())
        .limit(count / 4)
        .map(Map.Entry::getKey)
        .flatMap(row -> Stream.of(row, new TrafficRow(row.from(), row.to(), TrafficRow.RESET)))
        .toList();
  }

  private void loneUpdates(String kind, List<TrafficRow> rows) {
    Histogram taskCounts = new Histogram(3);
    Histogram touched = new Histogram(3);
    Histogram micros = new Histogram(3);
    for (TrafficRow row : rows) {
      resetCounts();
      apply(List.of(row));
      taskCounts.recordValue(Arrays.stream(tasks).sum());
      touched.recordValue(Arrays.stream(vertices).sum());
      micros.recordValue(Arrays.stream(nanos).sum() / 1000);
    }
    System.out.printf(
        "a lone %s update: tasks %s; vertices %s; us %s%n",
        kind, summary(taskCounts, 1), summary(touched, 1), summary(micros, 1));
  }

  private void lookups(LookupStream stream, int count) {
    RoadIndex index = new RoadIndex(this);
    List<Lookup> lookups = Stream.generate(stream::next).limit(count).toList();
    Map<Lookup.Kind, Histogram> times = new EnumMap<>(Lookup.Kind.class);
    Map<Lookup.Kind, Histogram> paths = new EnumMap<>(Lookup.Kind.class);
    long total = 0;
    for (int pass = 0; pass < 2; pass++) {
      times.clear();
      paths.clear();
      total = 0;
      for (int i = 0; i < count; i++) {
        Lookup lookup = lookups.get(i);
        if (i % LOOKUPS_PER_RUN == 0) {
          climbs = new KeptClimbs();
        }
        long began = System.nanoTime();
        var _ =
            lookup.origin() == null
                ? index.route(lookup.from(), lookup.to(), lookup.path())
                : index.route(lookup.origin().name(), lookup.to(), lookup.path());
        long took = System.nanoTime() - began;
        total += took;
        (lookup.path() ? paths : times)
            .computeIfAbsent(lookup.kind(), _ -> new Histogram(3))
            .recordValue(took);
      }
    }
    times.forEach((kind, time) ->
        System.out.printf(
            "%-16s %6d: us %s; with path %s%n",
            kind,
            time.getTotalCount(),
            summary(time, 1000),
            summary(paths.getOrDefault(kind, new Histogram(3)), 1000)));
    System.out.printf("per lookup: %.1f us%n", total / 1e3 / count);
  }

  private static String summary(Histogram values, double unit) {
    return "mean %.1f p99 %.0f worst %.0f"
        .formatted(
            values.getMean() / unit,
            values.getValueAtPercentile(99) / unit,
            values.getMaxValue() / unit);
  }

  private void apply(List<TrafficRow> rows) {
    new RoadIndex(this).traffic(rows).tuples().forEach(this::write);
    runInStages();
  }

  private void resetCounts() {
    Stream.of(tasks, vertices, nanos, longestNanos, rewrittenBytes, changedBytes, sentBytes)
        .forEach(counts -> Arrays.fill(counts, 0));
  }

  @Override
  protected void fired(Object trigger, long took) {
    if (!(trigger instanceof Change change)) {
      comparisons.clear();
      return;
    }
    int level = Names.level(change.cell());
    tasks[level]++;
    vertices[level] += shape(change.cell()).vertices().length;
    nanos[level] += took;
    longestNanos[level] = Math.max(longestNanos[level], took);
    comparisons.forEach(Runnable::run);
    comparisons.clear();
  }

  @Override
  protected void stored(long key, byte[] before, byte[] after) {
    if (before == null) {
      storedBytes.add(after.length);
      bytesByKey.merge(key, (long) after.length, Long::sum);
      return;
    }
    comparisons.add(() -> {
      rewrittenBytes[Names.level(key)] += after.length;
      for (int at = 0; at < after.length; at += 4) {
        int end = Math.min(at + 4, after.length);
        boolean same =
            before.length == after.length && Arrays.equals(before, at, end, after, at, end);
        changedBytes[Names.level(key)] += same ? 0 : 4;
      }
    });
  }

  @Override
  protected void sent(Object tuple, int bytes) {
    if (tuple instanceof Change change) {
      sentBytes[Names.level(change.cell())] += bytes;
    }
  }
}
