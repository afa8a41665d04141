package meridian.top;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.rules.Cell;
import meridian.rules.Change;
import meridian.rules.Clique;
import meridian.rules.Draft;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * The cells of a {@link Recording}, built anew from its regions. If parts are missing, it has only
 * the cells whose subtrees are whole, and the highest of those become roots.
 */
public class Top extends LocalSpace {
  private final Map<Long, Shape> recorded = new TreeMap<>();

  public void load(Recording recording) {
    Map<Long, Edit.Reshaped> outlines = new ConcurrentHashMap<>();
    recording.regions().forEach(region -> outlines.put(region.child(), region));
    Map<Integer, List<Shape>> levels =
        recording.cells().stream()
            .collect(groupingBy(shape -> Names.level(shape.cell()), TreeMap::new, toList()));
    for (Shape shape : levels.values().stream().flatMap(List::stream).toList()) {
      if (Arrays.stream(shape.children().cells())
          .allMatch(child -> outlines.containsKey(child) || has(child))) {
        recorded.put(shape.cell(), shape);
      }
    }
    if (recorded.isEmpty()) {
      throw new BadInputException("the recording has no whole cell above its regions");
    }
    for (List<Shape> level : levels.values()) {
      level.parallelStream()
          .filter(shape -> has(shape.cell()))
          .forEach(shape -> outlines.put(shape.cell(), build(shape, outlines)));
    }
  }

  private Edit.Reshaped build(Shape shape, Map<Long, Edit.Reshaped> outlines) {
    Cell cell =
        Cell.build(
            Draft.of(has(shape.site().parent()) ? shape : asRoot(shape), shape.edges().loaded()),
            Arrays.stream(shape.children().cells()).mapToObj(outlines::get).toList());
    cell.tuples().forEach(this::write);
    return cell.outline();
  }

  private static Shape asRoot(Shape shape) {
    Shape.Site site = shape.site();
    return new Shape(
        new Shape.Site(
            site.cell(),
            Names.NO_CELL,
            site.firstCell(),
            site.nativeCount(),
            site.widestBoundary()),
        shape.open(),
        shape.own(),
        shape.real(),
        shape.vertices(),
        shape.natives(),
        shape.lifted(),
        shape.children(),
        shape.edges(),
        shape.arcs(),
        shape.reasons());
  }

  boolean has(long cell) {
    return recorded.containsKey(cell);
  }

  /** Those of a run's changes that are for its cells. */
  List<Change> changesIn(Recording.Run run) {
    return run.changes().stream().filter(change -> has(change.cell())).toList();
  }

  /** Plays some runs as one. */
  public void play(List<Recording.Run> runs) {
    runs.forEach(run -> changesIn(run).forEach(this::write));
    runInStages();
  }

  Shape shape(long cell) {
    return (Shape) requireNonNull(shared(Shape.class, Names.key(cell), 0));
  }

  /** Returns a copy. */
  Times clique(long cell, long of) {
    Times times = ((Clique) requireNonNull(shared(Clique.class, Names.key(cell), of))).times();
    return new Times(times.narrow().clone(), times.wide().clone());
  }

  /** Two builds agree in this if they have computed the same times. */
  public int checksum() {
    return rows().stream()
        .flatMap(Top::timesIn)
        .map(times -> Arrays.hashCode(times.narrow()) + Arrays.hashCode(times.wide()))
        .toList()
        .hashCode();
  }

  private static Stream<Times> timesIn(Record row) {
    return switch (row) {
      case Weights weights -> Stream.of(weights.up(), weights.down());
      case Clique clique -> Stream.of(clique.times());
      default -> Stream.empty();
    };
  }
}
