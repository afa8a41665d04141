package blackboard.client.mirror;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a key's rows have had since they were last made. A patch is far smaller than its
 * row, so rows that nobody is reading are not copied for each. They lie in one array, since the
 * collector's work goes by the number of objects. journal/rows-on-demand.md has the figures.
 */
final class WaitingPatches {
  /** A reader that made larger rows would hold up the other requests of its thread. */
  private static final int MOST_ROW_BYTES = 1 << 20;

  private static final int MOST_CHANGES = 32;

  /** They take at most this part of their rows' size. */
  private static final int SHARE = 4;

  private static final int OVERHEAD_BYTES = 192;
  private static final int HEADER_BYTES = 16;
  private static final byte[] NONE = {};

  /** Its rows are made. */
  final KeyRows<Object> base;

  /** For each change and each of the base's rows, the row's number and its patch. */
  private final byte[] patches;

  private final int size;
  private final int changeCount;

  private WaitingPatches(KeyRows<Object> base, byte[] patches, int size, int changeCount) {
    this.base = base;
    this.patches = patches;
    this.size = size;
    this.changeCount = changeCount;
  }

  static WaitingPatches of(KeyRows<Object> rows) {
    WaitingPatches waiting = rows.waiting;
    return waiting != null ? waiting : new WaitingPatches(rows, NONE, 0, 0);
  }

  /** Null if those should not wait. Only patches do, so the rows keep their number and size. */
  @Nullable WaitingPatches with(Collection<List<Reply.Row>> changes) {
    int count = changeCount + changes.size();
    if (count > MOST_CHANGES || base.madeBytes > MOST_ROW_BYTES) return null;
    long room = size;
    for (List<Reply.Row> change : changes) {
      if (change.size() != base.size()) return null;
      for (Reply.Row row : change) {
        if (!row.patch()) return null;
        room += (long) HEADER_BYTES + row.bytes().length;
      }
    }
    if (OVERHEAD_BYTES + room > base.madeBytes / SHARE) return null;
    var out = new Output((int) room);
    out.raw(patches, 0, size);
    for (List<Reply.Row> change : changes) {
      for (Reply.Row row : change) {
        out.varLong(row.row());
        out.bytes(row.bytes());
      }
    }
    return new WaitingPatches(base, out.array(), out.size(), count);
  }

  long weightBytes() {
    return (long) OVERHEAD_BYTES + patches.length;
  }

  List<List<Reply.Row>> changes() {
    var in = new Input(patches, 0, size);
    List<List<Reply.Row>> changes = new ArrayList<>(changeCount + 1);
    while (changes.size() < changeCount) {
      List<Reply.Row> change = new ArrayList<>(base.size());
      while (change.size() < base.size()) change.add(new Reply.Row(in.varLong(), true, in.bytes()));
      changes.add(change);
    }
    return changes;
  }
}
