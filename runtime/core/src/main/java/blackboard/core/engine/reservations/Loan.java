package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Extent;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a round needs of one partition and, once granted, their rows. The owner gets back
 * every change in its order, not the net effect, so that its watches miss nothing.
 */
public final class Loan {
  /** Tuples that a round adds to a lent bag lie after all that the owner has numbered. */
  private static final long FIRST_NEW_ROW = 1L << 62;

  /** With so many bytes, changes leave ahead of the release. */
  private static final int PIECE_BYTES = 256 << 10;

  /** A tuple that the round has added and taken again, by its number among those at its key. */
  private record Retaken(Spot spot, long index) {}

  final int partition;
  final Map<Spot, Integer> most = new LinkedHashMap<>();
  public final Store rows = new Store();
  boolean isGranted;

  private final long round;
  private final Post post;
  private final Map<Spot, Extent> asked = new LinkedHashMap<>(0);
  private final Set<Letter.Page> pages = new LinkedHashSet<>(0);
  private final Map<Spot, Extent> parts = new HashMap<>(0);
  private final Map<Spot, Long> addedCounts = new LinkedHashMap<>(0);
  private final List<Retaken> retaken = new ArrayList<>(0);
  private final Output unsent = new Output();
  private Delta changes = new Delta(unsent);

  Loan(int partition, long round, Post post) {
    this.partition = partition;
    this.round = round;
    this.post = post;
  }

  List<Wanted> wanted() {
    var wanted = new ArrayList<Wanted>(most.size());
    most.forEach((spot, count) -> wanted.add(new Wanted(spot, count)));
    return wanted;
  }

  void ask(Letter.Span span) {
    asked.computeIfAbsent(span.spot(), _ -> new Extent()).add(span.first(), span.last());
  }

  void ask(Letter.Page page) {
    pages.add(page);
  }

  /** Names the particular rows that its tasks want. It comes before the request for the keys. */
  void sendAsked() {
    var spans = new ArrayList<Letter.Span>();
    asked.forEach((spot, extent) -> spans.addAll(extent.spansAt(spot)));
    if (!spans.isEmpty()) {
      post.send(partition, new Letter.Spans(round, spans));
    }
    if (!pages.isEmpty()) {
      post.send(partition, new Letter.Pages(round, List.copyOf(pages)));
    }
  }

  /** The bytes of the rows that were lent of a key. */
  LongSummaryStatistics rowSizesAt(Spot spot) {
    var sizes = new LongSummaryStatistics();
    rows.scanAt(
        Trees.tuples(spot.type()),
        spot.high(),
        spot.low(),
        Long.MIN_VALUE,
        row -> {
          sizes.accept(Lending.sizeOf(row));
          return true;
        });
    return sizes;
  }

  /** Whether the grant left out rows of any key. */
  boolean isPartial() {
    return most.keySet().stream().anyMatch(spot -> !rows.isEmpty(Trees.arrived(spot.type())));
  }

  /** The rows of a key that the grant tells of, unless that is all. */
  public @Nullable Extent partOf(Spot spot) {
    int marks = Trees.arrived(spot.type());
    if (rows.firstAt(marks, spot.high(), spot.low(), Long.MIN_VALUE) == null) {
      return null;
    }
    return parts.computeIfAbsent(
        spot,
        _ -> {
          var lent = new Extent();
          rows.scanAt(
              marks,
              spot.high(),
              spot.low(),
              Long.MIN_VALUE,
              mark -> {
                lent.add(mark.row(), Letter.Grant.LAST_ROWS.decode(mark.bytes()));
                return true;
              });
          return lent;
        });
  }

  /** Stores a table's row. */
  public void store(Parcel row) {
    int tree = Trees.tuples(row.type());
    byte[] before = rows.get(tree, row.high(), row.low(), row.row());
    changes.replace(tree, new Row(row.high(), row.low(), row.row(), row.bytes()), before);
    rows.put(tree, row.high(), row.low(), row.row(), row.bytes());
    sendIfLarge();
  }

  /**
   * Shows the round's later tasks a tuple that is on its way to a bag which they read whole. It
   * arrives ahead of the release, so no other task sees that key without it.
   */
  public void show(ParcelView tuple) {
    long count = addedCounts.merge(new Spot(tuple.type, tuple.high, tuple.low), 1L, Long::sum);
    rows.putCopy(
        Trees.tuples(tuple.type),
        tuple.high,
        tuple.low,
        FIRST_NEW_ROW + count - 1,
        tuple.array,
        tuple.offset,
        tuple.length);
  }

  /**
   * Removes a table's row, and returns whether it was there. The owner hears of it either way, for
   * its {@link Vacancies}.
   */
  public boolean remove(Spot spot, long row) {
    boolean wasThere = rows.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
    changes.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
    sendIfLarge();
    return wasThere;
  }

  /** Takes a tuple from a bag. Only the owner knows the row of one that this round added. */
  public void take(Spot spot, long row) {
    if (row < FIRST_NEW_ROW) {
      remove(spot, row);
    } else {
      rows.remove(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
      retaken.add(new Retaken(spot, row - FIRST_NEW_ROW));
    }
  }

  /** Returns the keys, with the rest of the changes. */
  void release(List<Spot> wakeFor) {
    for (Retaken tuple : retaken) {
      Spot spot = tuple.spot;
      long younger = addedCounts.getOrDefault(spot, 0L) - 1 - tuple.index;
      changes.remove(Trees.arrived(spot.type()), spot.high(), spot.low(), younger);
    }
    post.send(partition, new Letter.Release(round, unsent.toArray(), wakeFor));
  }

  private void sendIfLarge() {
    if (unsent.size() >= PIECE_BYTES) {
      post.send(partition, new Letter.Changes(round, unsent.toArray()));
      post.endChunk(partition);
      unsent.reset();
      changes = new Delta(unsent);
    }
  }
}
