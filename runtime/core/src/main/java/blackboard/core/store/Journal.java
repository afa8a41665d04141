package blackboard.core.store;

import blackboard.wire.codec.Input;
import blackboard.wire.space.Patch;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The patches that a store and its forks have made to their {@link PatchedRow}s, in order. A patch
 * copies no page and makes no old object point to a new one, so the collector has nothing to trace.
 * journal/a-journal-of-patches.md has the reasons.
 *
 * <p>A state keeps all records after its {@link JournalCursor} alive. To bound that, a journal is
 * <i>closed</i> once it is long beside its rows. Those never change again, and the next patch of
 * each puts a copy in a new journal.
 */
final class Journal {
  static final long NOWHERE = -1;

  /** A journal may hold this many times its rows' bytes, so the copies add a quarter at most. */
  static final int MOST_ROW_SIZES = 4;

  /** The same for one row. It bounds what an old state must undo to read a hot one. */
  private static final int MOST_SIZES_OF_ONE = 16;

  private static final int MOST_BLOCK_BYTES = 64 << 10;

  /** The unused end of the last block is in no account, so it is kept small beside the rows. */
  private static final int BLOCKS_IN_ROWS = 2;

  /** The number of the generation that began it. No earlier state keeps its records. */
  final long birth;

  /** A closed journal has none, since its rows would keep that alive. */
  private @Nullable JournalBlock tail = new JournalBlock();

  private volatile long end;
  private long rowBytes;

  /** The store's size is asked once for each block, and last was for the one that starts here. */
  private long judgedStart;

  Journal(long birth) {
    this.birth = birth;
  }

  long end() {
    return end;
  }

  JournalBlock tail() {
    return Objects.requireNonNull(tail);
  }

  boolean isOpen() {
    return tail != null;
  }

  /** Closes it if it is long enough. Rows that have gone count only up to the store's size. */
  boolean staysOpen(LongSupplier storeBytes) {
    if (tail != null && tail.start > judgedStart) {
      judgedStart = tail.start;
      rowBytes = Math.min(rowBytes, storeBytes.getAsLong());
    }
    if (end > MOST_ROW_SIZES * rowBytes) {
      tail = null;
    }
    return tail != null;
  }

  /** Takes an array that nobody else has. */
  PatchedRow adopt(byte[] bytes) {
    rowBytes += bytes.length;
    return new PatchedRow(this, bytes);
  }

  /** Whether a row's next patch may change it in place. */
  boolean takes(PatchedRow row) {
    return row.journal == this && row.recordBytes < (long) MOST_SIZES_OF_ONE * row.bytes.length;
  }

  /** Changes a row by the next patch of an input. */
  void apply(RowKey key, PatchedRow row, Input in) {
    int start = in.position();
    synchronized (row) {
      Patch.applyNext(in, row.bytes);
      append(key, row, in.array(), start, in.position() - start);
    }
  }

  /** The same while other threads do so for other rows, and the stores' own thread waits. */
  void applyBesideOthers(RowKey key, PatchedRow row, byte[] patch) {
    synchronized (row) {
      Patch.applyNext(new Input(patch), row.bytes);
      synchronized (this) {
        append(key, row, patch, 0, patch.length);
      }
    }
  }

  private void append(RowKey key, PatchedRow row, byte[] patch, int offset, int length) {
    int recordBytes = JournalBlock.HEAD_BYTES + length;
    long position = end;
    JournalBlock block = tail();
    if (!block.hasRoom(position, recordBytes)) {
      tail =
          block.follow(
              position, recordBytes, Math.clamp(rowBytes / BLOCKS_IN_ROWS, 0, MOST_BLOCK_BYTES));
      block.next = tail;
      block = tail;
    }
    block.write(position, row.newest, key, patch, offset, length);
    row.newest = position;
    row.recordBytes += recordBytes;
    end = position + recordBytes;
  }
}
