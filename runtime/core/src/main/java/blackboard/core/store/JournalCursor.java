package blackboard.core.store;

import blackboard.wire.space.Patch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One store's place in a {@link Journal}. The store sees a {@link PatchedRow} without the patches
 * from there on. A row of any other journal is just as the store left it.
 *
 * <p>Any thread may read through the cursor of a frozen store.
 */
final class JournalCursor {
  /** That of a store which has patched nothing yet. */
  static final JournalCursor NONE = new JournalCursor(new Journal(0));

  final Journal journal;
  private JournalBlock block;
  private long position;

  /** Its block and later ones, as far as a reader has needed them. */
  private @Nullable List<JournalBlock> known;

  /** Starts at the end of an open journal. */
  JournalCursor(Journal journal) {
    this(journal, journal.tail(), journal.end());
  }

  private JournalCursor(Journal journal, JournalBlock block, long position) {
    this.journal = journal;
    this.block = block;
    this.position = position;
  }

  JournalCursor copy() {
    return this == NONE ? this : new JournalCursor(journal, block, position);
  }

  long position() {
    return position;
  }

  /** How much of any journal the store has seen, if it has a row of that. */
  long positionIn(Journal other) {
    return other == journal ? position : other.end();
  }

  void moveToEnd() {
    position = journal.end();
    if (block != journal.tail()) {
      block = journal.tail();
      known = null;
    }
  }

  /** Shows a row, without a copy if it can. The reader must neither keep nor change it. */
  <T> T look(PatchedRow row, Function<byte[], T> reader) {
    synchronized (row) {
      if (!isBehind(row)) {
        return reader.apply(row.bytes);
      }
    }
    return reader.apply(copyOf(row));
  }

  /** Only the patching thread may ask without the row's lock. */
  boolean isBehind(PatchedRow row) {
    return row.journal == journal && row.newest >= position;
  }

  byte[] copyOf(PatchedRow row) {
    byte[] bytes;
    long at;
    synchronized (row) {
      bytes = row.bytes.clone();
      at = row.journal == journal ? row.newest : Journal.NOWHERE;
    }
    while (at >= position) {
      JournalBlock holder = blockAt(at);
      holder.undo(at, bytes);
      at = holder.previous(at);
    }
    return bytes;
  }

  /** What a row has had from here to a later position, unless that is several patches. */
  byte @Nullable [] onlyPatch(PatchedRow row, long until) {
    long at;
    synchronized (row) {
      at = row.newest;
    }
    while (at >= until) {
      at = blockAt(at).previous(at);
    }
    if (at < position) {
      return Patch.empty();
    }
    JournalBlock holder = blockAt(at);
    return holder.previous(at) < position ? holder.patch(at) : null;
  }

  /** Visits the key of each row that any fork has patched from here to a position. */
  void forEachPatched(long until, Consumer<RowKey> visitor) {
    JournalBlock holder = block;
    for (long at = position; at < until; at = holder.after(at)) {
      JournalBlock next = holder.next;
      if (next != null && next.start <= at) {
        holder = next;
      }
      if (holder.previous(at) < position) {
        visitor.accept(holder.key(at));
      }
    }
  }

  private synchronized JournalBlock blockAt(long at) {
    if (known == null) {
      known = new ArrayList<>(List.of(block));
    }
    for (var next = known.getLast().next; next != null; next = next.next) {
      known.add(next);
    }
    int low = 0;
    for (int high = known.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (known.get(middle).start <= at) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return known.get(low);
  }
}
