package blackboard.backup;

import blackboard.core.snapshot.Differences;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.Search;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A standby's rows of one of the original's partitions, and which of them have changed since they
 * were sent. Rows change in place, so no point makes it hold the partition twice.
 */
final class HeldPartition {
  static final Position START =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::high).thenComparingLong(Row::low).thenComparingLong(Row::row);
  private static final int REMOVALS_AT_ONCE = 10_000;
  private static final byte[] WAS_ABSENT = {};
  private static final byte[] WAS_THERE = {1};

  final int number;
  private Store rows = new Store();

  /** Has a row for each that has changed. Null while none has been sent. */
  private @Nullable Store changes;

  HeldPartition(int number) {
    this.number = number;
  }

  Store rows() {
    return rows;
  }

  /** Its keys are those of the changed rows. */
  Store changed() {
    return changes == null ? rows : changes;
  }

  boolean hasChanged(int tree, Position at) {
    return changed().contains(tree, at.key().high(), at.key().low(), at.row());
  }

  /** Whether the state that was sent last had a row. */
  boolean had(int tree, Position at) {
    if (changes == null) return false;
    byte[] mark = changes.get(tree, at.key().high(), at.key().low(), at.row());
    return mark == null
        ? rows.contains(tree, at.key().high(), at.key().low(), at.row())
        : Arrays.equals(mark, WAS_THERE);
  }

  void noteSent() {
    changes = new Store();
  }

  void noteNothingSent() {
    changes = null;
  }

  void moveTo(Point point, Spool spool) throws IOException {
    if (spool.beginsWhole() && changes == null) {
      // The old rows go first.
      rows = new Store();
      rows = spool.rebuild(point, number);
      return;
    }
    if (spool.beginsWhole()) replaceBy(spool.wholePages(number));
    for (Spool.Rows page : spool.stepPages(number)) {
      Differences.apply(page.read(), rows, this::noteChange);
    }
    point.requireAsStamped(number, rows);
  }

  private void noteChange(int tree, long high, long low, long row) {
    if (changes != null && !changes.contains(tree, high, low, row)) {
      changes.put(
          tree, high, low, row, rows.contains(tree, high, low, row) ? WAS_THERE : WAS_ABSENT);
    }
  }

  /** Each page has all the rows from the end of the one before to its own last. */
  private void replaceBy(List<Spool.Rows> pages) throws IOException {
    int tree = 0;
    Optional<Row> after = Optional.empty();
    for (Spool.Rows each : pages) {
      var page = new Store();
      Differences.apply(each.read(), page);
      for (int next = tree; next < page.treeCount(); next++) {
        if (page.isEmpty(next)) continue;
        for (; tree < next; tree++, after = Optional.empty()) {
          removeAllBut(page, tree, after, Optional.empty());
        }
        Optional<Row> last = Optional.of(putAll(page, tree));
        removeAllBut(page, tree, after, last);
        after = last;
      }
    }
    for (; tree < rows.treeCount(); tree++, after = Optional.empty()) {
      removeAllBut(new Store(), tree, after, Optional.empty());
    }
  }

  /** Returns the last of them. */
  private Row putAll(Store page, int tree) {
    var last = new Row[1];
    page.scan(
        tree,
        row -> {
          if (!Arrays.equals(rows.get(tree, row.high(), row.low(), row.row()), row.bytes())) {
            noteChange(tree, row.high(), row.low(), row.row());
            rows.put(tree, row.high(), row.low(), row.row(), row.bytes());
          }
          last[0] = row;
          return true;
        });
    return last[0];
  }

  private void removeAllBut(Store kept, int tree, Optional<Row> after, Optional<Row> last) {
    Position from = after.map(Search::position).orElse(START);
    List<Position> gone = new ArrayList<>();
    do {
      gone.clear();
      rows.scan(
          tree,
          from.key().high(),
          from.key().low(),
          from.row(),
          row -> {
            if (last.isPresent() && ORDER.compare(row, last.get()) > 0) return false;
            if ((after.isEmpty() || ORDER.compare(row, after.get()) > 0)
                && !kept.contains(tree, row.high(), row.low(), row.row())) {
              gone.add(Search.position(row));
            }
            return gone.size() < REMOVALS_AT_ONCE;
          });
      for (Position at : gone) {
        noteChange(tree, at.key().high(), at.key().low(), at.row());
        rows.remove(tree, at.key().high(), at.key().low(), at.row());
        from = at;
      }
    } while (gone.size() == REMOVALS_AT_ONCE);
  }
}
