package blackboard.core.engine;

import static java.util.stream.Collectors.groupingBy;

import blackboard.core.engine.Letter.Wanted;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The owner's side of tasks that run elsewhere: it lends keys to other partitions' rounds, and
 * tells them when a key that they wait on changes. Both are stored, so they outlive any leader.
 */
final class Reservations {
  /** A stored reservation. Its number gives the order of the lines. */
  record Stored(long number, List<Wanted> keys) {}

  private record Name(long partition, long round) {}

  private static final Codec<Stored> STORED = Codec.of(Stored.class);
  private static final Codec<Letter.Spans> STORED_SPANS = Codec.of(Letter.Spans.class);
  private static final byte[] NOTHING = {};
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** The second part of the key of a reservation's row, its mark of a grant, and its spans. */
  static final long KEYS = 0;

  static final long GRANTED = 1;
  private static final long SPANS = 2;

  /** A table's key with no more rows than this, in no more bytes, is lent whole. */
  private static final int FEW_ROWS = 256;

  private static final int FEW_BYTES = 64 << 10;

  private final Context context;
  private final Schema schema;
  private final Store store;
  private final Locks locks;
  private final Post post;
  private final Map<Name, Locks.Claim> claims = new HashMap<>();

  Reservations(Context context, Schema schema, Locks locks, Post post) {
    this.schema = schema;
    this.context = context;
    this.store = context.store;
    this.locks = locks;
    this.post = post;
    var rows = new ArrayList<Map.Entry<Name, Stored>>();
    store.scan(
        Trees.RESERVATIONS,
        row ->
            row.low() != KEYS
                || rows.add(
                    Map.entry(new Name(row.high(), row.row()), STORED.decode(row.bytes()))));
    rows.sort(Comparator.comparingLong(row -> row.getValue().number()));
    for (var row : rows) {
      queue(row.getKey(), row.getValue().keys());
      // Nobody knows any longer whether these changed since they were lent.
      row.getValue().keys().forEach(wanted -> locks.touch(wanted.spot()));
    }
  }

  void reserve(int from, long round, List<Wanted> keys) {
    byte[] stored = STORED.encode(new Stored(context.newNumber(), keys));
    store.put(Trees.RESERVATIONS, from, KEYS, round, stored);
    queue(new Name(from, round), keys);
  }

  /** Grants at once those of the keys that are free. */
  void reserveFree(int from, long round, List<Wanted> keys) {
    var free = new ArrayList<Wanted>(keys.size());
    var held = new ArrayList<Spot>();
    for (Wanted wanted : keys) {
      if (locks.isHeld(wanted.spot())) {
        held.add(wanted.spot());
      } else {
        free.add(wanted);
      }
    }
    reserve(from, round, free);
    grant(new Name(from, round), free, held);
  }

  void widen(int from, Letter.Spans spans) {
    store.put(Trees.RESERVATIONS, from, SPANS, spans.round(), STORED_SPANS.encode(spans));
  }

  /** Notes what a round wants to hear of, and frees its keys. Its changes are already made. */
  void release(int from, Letter.Release release, List<Spot> touched) {
    for (Spot spot : release.wakeFor()) {
      if (touched.contains(spot)) {
        post.send(from, new Letter.Wake(spot));
      } else {
        store.put(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), from), NOTHING);
      }
    }
    free(new Name(from, release.round()));
  }

  void noWake(int from, Spot spot) {
    store.remove(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), from));
  }

  void forget(int from) {
    var rounds = new ArrayList<Row>();
    store.scanAt(Trees.RESERVATIONS, from, KEYS, Long.MIN_VALUE, rounds::add);
    rounds.forEach(row -> free(new Name(from, row.row())));
    var wakes = new ArrayList<Row>();
    store.scan(Trees.WAKES, row -> (int) row.row() != from || wakes.add(row));
    wakes.forEach(row -> store.remove(Trees.WAKES, row.high(), row.low(), row.row()));
  }

  boolean hasWakes() {
    return !store.isEmpty(Trees.WAKES);
  }

  void changed(Spot spot) {
    Row wake;
    while ((wake = store.firstAt(Trees.WAKES, spot.high(), spot.low(), wakeRow(spot.type(), 0)))
            != null
        && wake.row() >> Integer.SIZE == spot.type()) {
      store.remove(Trees.WAKES, wake.high(), wake.low(), wake.row());
      post.send((int) wake.row(), new Letter.Wake(spot));
    }
  }

  private static long wakeRow(int type, int partition) {
    return (long) type << Integer.SIZE | partition;
  }

  private void queue(Name name, List<Wanted> keys) {
    List<Spot> spots = keys.stream().map(Wanted::spot).toList();
    claims.put(name, locks.claim(spots, () -> grant(name, keys, List.of())));
  }

  private void free(Name name) {
    locks.release(Objects.requireNonNull(claims.remove(name), "a release of nothing"));
    remove(store, name.partition(), name.round());
  }

  static void remove(Store store, long partition, long round) {
    store.remove(Trees.RESERVATIONS, partition, KEYS, round);
    store.remove(Trees.RESERVATIONS, partition, GRANTED, round);
    store.remove(Trees.RESERVATIONS, partition, SPANS, round);
  }

  private void grant(Name name, List<Wanted> keys, List<Spot> held) {
    if (store.contains(Trees.RESERVATIONS, name.partition(), GRANTED, name.round())) {
      return;
    }
    store.put(Trees.RESERVATIONS, name.partition(), GRANTED, name.round(), NOTHING);
    var out = new Output();
    var rows = new Delta(out);
    var withheld = new ArrayList<>(held);
    byte[] asked = store.get(Trees.RESERVATIONS, name.partition(), SPANS, name.round());
    Map<Spot, List<Letter.Span>> spans =
        asked == null
            ? Map.of()
            : STORED_SPANS.decode(asked).spans().stream().collect(groupingBy(Letter.Span::spot));
    for (Wanted wanted : keys) {
      int roomBytes = Letter.Grant.MAX_BYTES - out.size();
      boolean fits =
          wanted.most() == Wanted.SOME
              ? lendSome(
                  wanted.spot(), spans.getOrDefault(wanted.spot(), List.of()), rows, roomBytes)
              : lend(wanted, rows, roomBytes);
      if (!fits) {
        withheld.add(wanted.spot());
      }
    }
    post.send((int) name.partition(), new Letter.Grant(name.round(), out.toArray(), withheld));
  }

  /** Adds a key's rows to a grant, unless they need more than the room that is left. */
  private boolean lend(Wanted wanted, Delta grant, long roomBytes) {
    Spot spot = wanted.spot();
    var rows = new ArrayList<Row>(1);
    long[] bytes = {0};
    store.scanAt(
        Trees.tuples(spot.type()),
        spot.high(),
        spot.low(),
        Long.MIN_VALUE,
        row -> {
          if (wanted.most() == Wanted.ALL || !isWithheld(spot, row)) {
            rows.add(row);
            bytes[0] += row.bytes().length + ROW_OVERHEAD_BYTES;
          }
          return rows.size() < wanted.most() && bytes[0] <= roomBytes;
        });
    if (bytes[0] > roomBytes) {
      return false;
    }
    for (Row row : rows) {
      grant.add(Trees.tuples(spot.type()), row);
      if (isWithheld(spot, row)) {
        // In a bag that keeps order, a parked one also holds back those that the round adds.
        int parked = Trees.parked(spot.type());
        boolean isParked = store.contains(parked, row.high(), row.low(), row.row());
        grant.add(
            isParked ? parked : Trees.leased(spot.type()),
            new Row(row.high(), row.low(), row.row(), NOTHING));
      }
    }
    return true;
  }

  /** The same for a table's first rows, and those of some spans, which are in order. */
  private boolean lendSome(Spot spot, List<Letter.Span> spans, Delta grant, long roomBytes) {
    int tree = Trees.tuples(spot.type());
    var rows = new ArrayList<Row>(1);
    long[] bytes = {0};
    Store.Visitor collect =
        row -> {
          rows.add(row);
          bytes[0] += row.bytes().length + ROW_OVERHEAD_BYTES;
          return bytes[0] <= roomBytes;
        };
    boolean[] hasMore = {false};
    store.scanAt(
        tree,
        spot.high(),
        spot.low(),
        Long.MIN_VALUE,
        row -> {
          hasMore[0] = rows.size() == FEW_ROWS || bytes[0] > FEW_BYTES;
          return !hasMore[0] && collect.visit(row);
        });
    long through = hasMore[0] ? rows.getLast().row() : Long.MAX_VALUE;
    for (Letter.Span span : spans) {
      if (span.last() > through) {
        long first = Math.max(span.first(), through + 1);
        store.scanAt(
            tree,
            spot.high(),
            spot.low(),
            first,
            row -> row.row() <= span.last() && collect.visit(row));
      }
    }
    if (bytes[0] > roomBytes) {
      return false;
    }
    rows.forEach(row -> grant.add(tree, row));
    if (hasMore[0]) {
      grant.add(Trees.arrived(spot.type()), new Row(spot.high(), spot.low(), through, NOTHING));
    }
    return true;
  }

  private boolean isWithheld(Spot spot, Row row) {
    TupleType type = schema.type(spot.type());
    return type == null
        ? Tuples.isAside(store, spot.type(), row.high(), row.low(), row.row())
        : Tuples.isWithheld(store, type, row);
  }
}
