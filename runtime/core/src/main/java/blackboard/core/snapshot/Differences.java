package blackboard.core.snapshot;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Balance;
import blackboard.core.store.Row;
import blackboard.core.store.RowChanges;
import blackboard.core.store.RowChanges.Change;
import blackboard.core.store.RowChanges.Kind;
import blackboard.core.store.Store;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Search;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Objects;
import java.util.Optional;

/**
 * One page of the rows in which a snapshot differs from an older one, just as they are stored. It
 * covers all that a backup is made from, so the pages since an empty store rebuild one that gives
 * the same backup. journal/continuous-backup.md has the reasons.
 */
public final class Differences {
  /** Readers' threads also serve lookups, so a page takes only milliseconds. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final int MOST_ROWS = 50_000;

  /** How a page tags its rows. Backups store these. */
  private static final int PUT = 0;

  private static final int PATCH = 1;
  private static final int REMOVE = 2;
  private static final int TAGS = 3;

  private final Store state;
  private final Output rows = new Output();
  private Optional<Content.Cursor> next = Optional.empty();
  private int rowCount;
  private long lastHigh;
  private boolean isIdle = true;

  private Differences(Store state) {
    this.state = state;
  }

  static Reply page(Store state, Store older, Request.ExportDifference request) {
    long stamp = stampOf(state);
    if (request.stamp().orElse(stamp) != stamp
        || request.since().filter(it -> it.stamp() != stampOf(older)).isPresent()) {
      throw new Refusal(Reply.Why.DROPPED, "this replica froze the version at another moment");
    }
    var page = new Differences(state);
    int first = request.from().map(Content.Cursor::tree).orElse(0);
    int end = Math.max(state.treeCount(), older.treeCount());
    for (int tree = Math.max(0, first); tree < end && page.next.isEmpty(); tree++) {
      if (isSaved(tree)) {
        page.add(older, tree, request.from());
      }
    }
    return new Reply.Difference(stamp, page.rows.toArray(), page.isIdle, page.next);
  }

  /** Makes a page's changes in a store that has had all earlier ones. */
  public static void apply(byte[] page, Store store) {
    apply(page, store, (_, _, _, _) -> {});
  }

  /** Hears of a row just before it changes. */
  public interface Witness {
    void changing(int tree, long high, long low, long row);
  }

  public static void apply(byte[] page, Store store, Witness witness) {
    var in = new Input(page);
    long high = 0;
    while (in.hasRemaining()) {
      long tagged = in.unsigned();
      int tree = (int) (tagged / TAGS);
      high += in.varLong();
      long low = in.varLong();
      long row = in.varLong();
      witness.changing(tree, high, low, row);
      switch ((int) (tagged % TAGS)) {
        case PUT -> store.put(tree, high, low, row, in.bytes());
        case PATCH -> store.patch(tree, high, low, row, in.bytes());
        case REMOVE -> store.remove(tree, high, low, row);
        default -> throw new MalformedException("a row of a difference has no such tag");
      }
    }
  }

  /**
   * Tells apart the states that replicas hold for one version. One that got a run with an image
   * froze it later, so it may have further replies and waiting writes. A rebuilt store has the
   * stamp of its original.
   */
  public static long stampOf(Store state) {
    byte[] meta = state.get(Trees.META, 0, 0, 0);
    long stamp = 0;
    for (byte each : meta == null ? new byte[0] : meta) {
      stamp = Balance.mix(stamp + each + 1);
    }
    for (int tree = Trees.SESSIONS; tree < state.treeCount(); tree++) {
      if (isSaved(tree) && !state.isEmpty(tree)) {
        stamp = Balance.mix(Balance.mix(stamp + tree) + state.rowCount(tree));
        stamp = Balance.mix(stamp + state.sizeBytes(tree));
      }
    }
    return stamp;
  }

  private static boolean isSaved(int tree) {
    return tree == Trees.META
        || tree == Trees.INBOX
        || tree == Trees.SESSIONS
        || tree >= Trees.tuples(0);
  }

  private void add(Store older, int tree, Optional<Content.Cursor> cursor) {
    // The entries of indexes come first in their tree, and a copy makes its own.
    long firstHigh = tree == Trees.META ? 0 : Long.MIN_VALUE;
    Position from =
        cursor
            .filter(it -> it.tree() == tree)
            .map(Content.Cursor::position)
            .orElse(new Position(new Key(firstHigh, Long.MIN_VALUE), Long.MIN_VALUE));
    var _ =
        RowChanges.visit(
            older,
            state,
            tree,
            from.key().high(),
            from.key().low(),
            from.row(),
            change -> add(tree, change));
  }

  /** Returns whether the page had room for it. */
  private boolean add(int tree, Change change) {
    Row row = change.row();
    if (rows.size() >= PAGE_BYTES || rowCount >= MOST_ROWS) {
      next = Optional.of(new Content.Cursor(tree, Search.position(row)));
      return false;
    }
    rowCount++;
    if (change.kind() == Kind.REMOVED) {
      write(tree, REMOVE, row);
    } else if (tree == Trees.INBOX) {
      addWaiting(change);
    } else {
      write(tree, change.kind() == Kind.PATCHED ? PATCH : PUT, row);
    }
    return true;
  }

  /** Most of an inbox belongs to later runs, which no backup shows. */
  private void addWaiting(Change change) {
    Row at = change.row();
    byte[] bytes = Objects.requireNonNull(state.get(Trees.INBOX, at.high(), at.low(), at.row()));
    if (Exports.undoesTake(Edit.CODEC.decode(bytes))) {
      write(Trees.INBOX, PUT, new Row(at.high(), at.low(), at.row(), bytes));
    } else if (change.kind() != Kind.ADDED) {
      write(Trees.INBOX, REMOVE, at);
    }
  }

  private void write(int tree, int tag, Row row) {
    isIdle &= tree == Trees.META && (row.high() == 0 || row.high() == Trees.META_MARKS);
    rows.unsigned((long) tree * TAGS + tag);
    rows.varLong(row.high() - lastHigh);
    rows.varLong(row.low());
    rows.varLong(row.row());
    lastHigh = row.high();
    if (tag != REMOVE) {
      rows.bytes(row.bytes());
    }
  }
}
