package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Extent;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Letter.Page;
import blackboard.core.engine.tuples.Letter.Span;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Picks the rows of one grant. What the round's tasks are known to need comes first, and a key is
 * withheld only if that does not fit. The room that is left goes to what they may look at next.
 */
final class Lending {
  private static final byte[] NOTHING = {};
  private static final int ROW_OVERHEAD_BYTES = 16;

  /** A key with no more rows than this, in no more bytes, is lent whole. */
  private static final int FEW_ROWS = 256;

  private static final int FEW_BYTES = 64 << 10;
  private static final Enough ONE = (count, _) -> count > 0;
  private static final Enough NEVER = (_, _) -> false;

  private final Store store;
  private final Schema schema;
  private final Output out = new Output();
  private final Delta grant = new Delta(out);
  private final List<Spot> withheld;
  private final Map<Spot, Part> parts = new LinkedHashMap<>();
  private final long mostBytes;
  private long partsBytes;

  private interface Enough {
    boolean is(int count, long bytes);
  }

  /** Some rows of a key. */
  private static final class Part {
    final Wanted wanted;
    final List<Row> rows = new ArrayList<>(1);
    final Extent lent = new Extent();
    long bytes;

    Part(Wanted wanted) {
      this.wanted = wanted;
    }
  }

  /** {@code held} are the keys that are withheld in any case. */
  Lending(Store store, Schema schema, List<Spot> held, long mostBytes) {
    this.mostBytes = Math.min(mostBytes, Letter.Grant.MAX_BYTES);
    this.store = store;
    this.schema = schema;
    withheld = new ArrayList<>(held);
  }

  Letter.Grant grant(long round, List<Wanted> keys, List<Span> spans, List<Page> pages) {
    for (Wanted wanted : keys) {
      if (wanted.isSome()) {
        parts.put(wanted.spot(), new Part(wanted));
        require(new Span(wanted.spot(), Long.MIN_VALUE, Long.MAX_VALUE), ONE);
      } else if (!lendFirst(wanted)) {
        withheld.add(wanted.spot());
      }
    }
    spans.forEach(span -> require(span, NEVER));
    pages.forEach(page -> require(page.span(), ONE));
    parts.values().forEach(this::addFirstRows);
    // Finding that a key is too large takes as long as lending it, so that is done only once.
    var _ = pages.stream().filter(Page::isWholeKey).allMatch(it -> addWhole(it.span().spot()));
    for (Page page : pages) {
      Part part = parts.get(page.span().spot());
      if (part != null && !page.isWholeKey()) {
        add(part, page.span().first(), page.span().last(), (_, bytes) -> bytes >= page.bytes());
      }
    }
    parts.values().forEach(this::write);
    return new Letter.Grant(round, out.toArray(), withheld);
  }

  /** Lends as many tuples as are wanted, unless they need more than the room that is left. */
  private boolean lendFirst(Wanted wanted) {
    Spot spot = wanted.spot();
    var rows = new ArrayList<Row>(1);
    long[] leftBytes = {roomBytes()};
    scan(
        spot,
        Long.MIN_VALUE,
        row -> {
          if (wanted.most() == Wanted.ALL || !isWithheld(spot, row)) {
            rows.add(row);
            leftBytes[0] -= sizeOf(row);
          }
          return rows.size() < wanted.most() && leftBytes[0] >= 0;
        });
    if (leftBytes[0] < 0) {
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

  private void require(Span span, Enough enough) {
    Part part = parts.get(span.spot());
    if (part != null && !add(part, span.first(), span.last(), enough)) {
      parts.remove(span.spot());
      partsBytes -= part.bytes;
      withheld.add(span.spot());
    }
  }

  /** Of a bag, that is at least one for each task. */
  private void addFirstRows(Part part) {
    TupleType type = schema.type(part.wanted.spot().type());
    int least = type != null && type.isBag() ? -part.wanted.most() : 1;
    long firstBytes = part.rows.isEmpty() ? 0 : sizeOf(part.rows.getFirst());
    add(
        part,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        (count, bytes) ->
            count + 1 >= least && (count + 1 >= FEW_ROWS || bytes + firstBytes > FEW_BYTES));
  }

  /** Adds all of a key or nothing, and returns false if it was too large. */
  private boolean addWhole(Spot spot) {
    Part some = parts.get(spot);
    if (some == null) {
      return true;
    }
    var whole = new Part(some.wanted);
    partsBytes -= some.bytes;
    if (add(whole, Long.MIN_VALUE, Long.MAX_VALUE, NEVER)) {
      parts.put(spot, whole);
      return true;
    }
    partsBytes += some.bytes - whole.bytes;
    return false;
  }

  /** Adds rows that a part lacks, until they are enough; false if the room ran out before. */
  private boolean add(Part part, long first, long last, Enough enough) {
    Spot spot = part.wanted.spot();
    int countBefore = part.rows.size();
    long bytesBefore = part.bytes;
    boolean[] fits = {true};
    for (OptionalLong gap = part.lent.firstLacked(first);
        gap.isPresent() && gap.getAsLong() <= last;
        gap = part.lent.firstLacked(first)) {
      long from = gap.getAsLong();
      long end = Math.min(last, part.lent.lastLacked(from));
      var leftOut = new ArrayList<Row>(1);
      scan(
          spot,
          from,
          row -> {
            if (row.row() > end || isWithheld(spot, row)) {
              return row.row() < end;
            }
            boolean wanted = !enough.is(part.rows.size() - countBefore, part.bytes - bytesBefore);
            fits[0] = !wanted || sizeOf(row) <= roomBytes();
            if (!wanted || !fits[0]) {
              leftOut.add(row);
              return false;
            }
            part.rows.add(row);
            part.bytes += sizeOf(row);
            partsBytes += sizeOf(row);
            return row.row() < end;
          });
      if (!leftOut.isEmpty()) {
        if (leftOut.getFirst().row() > from) {
          part.lent.add(from, leftOut.getFirst().row() - 1);
        }
        break;
      }
      part.lent.add(from, end);
    }
    return fits[0];
  }

  private void write(Part part) {
    Spot spot = part.wanted.spot();
    part.rows.forEach(row -> grant.add(Trees.tuples(spot.type()), row));
    if (part.lent.firstLacked(Long.MIN_VALUE).isPresent()) {
      part.lent.forEach((first, last) ->
          grant.add(
              Trees.arrived(spot.type()),
              new Row(spot.high(), spot.low(), first, Letter.Grant.LAST_ROWS.encode(last))));
    }
  }

  private long roomBytes() {
    return mostBytes - out.size() - partsBytes;
  }

  static long sizeOf(Row row) {
    return (long) row.bytes().length + ROW_OVERHEAD_BYTES;
  }

  private void scan(Spot spot, long from, Store.Visitor visitor) {
    store.scanAt(Trees.tuples(spot.type()), spot.high(), spot.low(), from, visitor);
  }

  private boolean isWithheld(Spot spot, Row row) {
    TupleType type = schema.type(spot.type());
    return type == null
        ? Tuples.isAside(store, spot.type(), row.high(), row.low(), row.row())
        : Tuples.isWithheld(store, type, row);
  }
}
