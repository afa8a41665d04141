package blackboard.core.engine;

import blackboard.core.engine.Letter.Wanted;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a round needs of one partition and, once granted, their rows. The owner gets back
 * every change in its order, not the net effect, so that its watches miss nothing.
 */
final class Loan {
  /** Tuples that a round adds to a lent bag lie after all that the owner has numbered. */
  private static final long FIRST_NEW_ROW = 1L << 62;

  private sealed interface Change {}

  private record Stored(Parcel row, byte @Nullable [] before) implements Change {}

  private record Added(Parcel tuple) implements Change {}

  private record Removed(Spot spot, long row) implements Change {}

  final int partition;
  final Map<Spot, Integer> most = new LinkedHashMap<>();
  final Store rows = new Store();
  boolean isGranted;

  /** Whether its changes add a trigger, which later emits to that partition must stay behind. */
  boolean bringsTriggers;

  private final List<Change> changes = new ArrayList<>();
  private final Map<Spot, Extent> asked = new LinkedHashMap<>(0);
  private long nextRow = FIRST_NEW_ROW;

  Loan(int partition) {
    this.partition = partition;
  }

  List<Wanted> wanted() {
    var wanted = new ArrayList<Wanted>(most.size());
    most.forEach((spot, count) -> wanted.add(new Wanted(spot, count)));
    return wanted;
  }

  void ask(Letter.Span span) {
    asked.computeIfAbsent(span.spot(), _ -> new Extent()).add(span.first(), span.last());
  }

  List<Letter.Span> spans() {
    var spans = new ArrayList<Letter.Span>();
    asked.forEach((spot, extent) ->
        extent.forEach((first, last) -> spans.add(new Letter.Span(spot, first, last))));
    return spans;
  }

  /** Whether the grant left out rows of any key. */
  boolean isPartial() {
    return most.keySet().stream().anyMatch(spot -> !rows.isEmpty(Trees.arrived(spot.type())));
  }

  /** The rows of a key that the grant tells of, unless that is all. */
  @Nullable Extent partOf(Spot spot) {
    Row mark = rows.firstAt(Trees.arrived(spot.type()), spot.high(), spot.low(), Long.MIN_VALUE);
    if (mark == null) {
      return null;
    }
    Extent lent = asked.computeIfAbsent(spot, _ -> new Extent());
    lent.add(Long.MIN_VALUE, mark.row());
    return lent;
  }

  /** Stores a table's row. */
  void store(Parcel row) {
    changes.add(new Stored(row, rows.get(tree(row), row.high(), row.low(), row.row())));
    put(row);
  }

  /** Adds a tuple to a bag. The round's tasks see it if they hold its key, as no Wake will come. */
  void add(Parcel tuple) {
    if (!most.containsKey(tuple.spot())) {
      changes.add(new Stored(tuple, null));
      return;
    }
    Parcel placed = tuple.atRow(nextRow++);
    changes.add(new Added(placed));
    put(placed);
  }

  /** Removes a table's row, and returns whether it was there. */
  boolean remove(Spot spot, long row) {
    return rows.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row)
        && changes.add(new Removed(spot, row));
  }

  /** Takes a tuple from a bag. The owner has no row for one that this round added. */
  void take(Spot spot, long row) {
    if (row < FIRST_NEW_ROW) {
      remove(spot, row);
    } else {
      rows.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
    }
  }

  /** The changes, as {@link Letter.Release} holds them. */
  byte[] changes() {
    var out = new Output();
    var delta = new Delta(out);
    for (Change change : changes) {
      switch (change) {
        case Stored(Parcel row, byte[] before) -> delta.replace(tree(row), asRow(row), before);
        case Added(Parcel tuple) -> {
          boolean stays = rows.contains(tree(tuple), tuple.high(), tuple.low(), tuple.row());
          delta.add(stays ? tree(tuple) : Trees.arrived(tuple.type()), asRow(tuple));
        }
        case Removed(Spot spot, long row) ->
            delta.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
      }
    }
    return out.toArray();
  }

  private void put(Parcel parcel) {
    rows.put(tree(parcel), parcel.high(), parcel.low(), parcel.row(), parcel.bytes());
  }

  private static int tree(Parcel parcel) {
    return Trees.tuples(parcel.type());
  }

  private static Row asRow(Parcel parcel) {
    return new Row(parcel.high(), parcel.low(), parcel.row(), parcel.bytes());
  }
}
