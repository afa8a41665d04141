package meridian.osm;

import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.RecordList;
import meridian.graph.SortedIds;

/**
 * The newest version of each way, or of each relation, that matters to a car, outside the heap.
 * Versions are first added, then sorted, and then checked against all that the file has.
 */
final class Versions<T extends Record> {
  private static final int DROPPED = -1;

  private final Columns columns;

  /** These three have an entry for each version that was added. */
  private final RecordList<T> values;

  private final Column ids;

  /** A stamp is a version's number, above a hash that tells it from another with that number. */
  private final Column stamps;

  Versions(Class<T> type, Columns columns) {
    this.columns = columns;
    values = new RecordList<>(type, columns);
    ids = columns.empty();
    stamps = columns.empty();
  }

  /** {@code parts} is a hash of the element's nodes or members. */
  void add(Elements.Head head, int parts, T value) {
    ids.putLong(values.size(), head.id());
    stamps.putLong(values.size(), stamp(head, parts));
    values.add(value);
  }

  private static long stamp(Elements.Head head, int parts) {
    int hash = Objects.hash(head.tags(), head.deleted(), parts);
    return (long) head.version() << 32 | Integer.toUnsignedLong(hash);
  }

  private int version(int index) {
    return (int) (stamps.longAt(index) >> 32);
  }

  /** Ends the adding. */
  Newest sort() {
    return new Newest();
  }

  /** One version for each id. */
  final class Newest {
    private final SortedIds sorted;
    private final SortedIds.Cursor cursor;

    /** For each of the sorted ids, the index of its version. */
    private final Column chosen;

    private Newest() {
      Column copy = columns.longs(values.size());
      for (int index = 0; index < values.size(); index++) {
        copy.setLong(index, ids.longAt(index));
      }
      sorted = SortedIds.of(copy, values.size(), columns);
      cursor = sorted.cursor();
      chosen = columns.ints(sorted.count());
      for (int rank = 0; rank < sorted.count(); rank++) {
        chosen.setInt(rank, DROPPED);
      }
      for (int index = 0; index < values.size(); index++) {
        int rank = cursor.rankOf(ids.longAt(index));
        if (chosen.intAt(rank) == DROPPED || version(index) > version(chosen.intAt(rank))) {
          chosen.setInt(rank, index);
        }
      }
      ids.discard();
    }

    /**
     * Drops an element if this version of it is newer, since that one does not matter to a car.
     *
     * @return false if this version has the number of the one that is kept, and other contents
     */
    boolean reconcile(Elements.Head head, int parts) {
      int rank = cursor.rankOf(head.id());
      int index = indexAt(rank);
      if (index == DROPPED) {
        return true;
      }
      if (head.version() > version(index)) {
        chosen.setInt(rank, DROPPED);
      }
      return head.version() != version(index)
          || head.tags().isEmpty()
          || stamp(head, parts) == stamps.longAt(index);
    }

    /** Whether this is the version of its element that is kept. */
    boolean keeps(Elements.Head head) {
      int index = indexAt(cursor.rankOf(head.id()));
      return index != DROPPED && version(index) == head.version();
    }

    private int indexAt(int rank) {
      return rank < 0 ? DROPPED : chosen.intAt(rank);
    }

    /** Hands over each with its id, in the order of those. */
    void forEach(ObjLongConsumer<T> visitor) {
      for (int rank = 0; rank < sorted.count(); rank++) {
        if (chosen.intAt(rank) != DROPPED) {
          visitor.accept(values.get(chosen.intAt(rank)), sorted.at(rank));
        }
      }
    }

    void discard() {
      values.discard();
      List.of(stamps, sorted.values(), chosen).forEach(Column::discard);
    }
  }
}
