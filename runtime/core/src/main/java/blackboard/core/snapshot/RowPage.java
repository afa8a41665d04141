package blackboard.core.snapshot;

import blackboard.core.store.Store;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the rows of one key after another, until the next would not fit. */
final class RowPage {
  /** What a row takes in memory besides its bytes, here and at its reader. */
  private static final int ROW_BYTES = 64;

  private final Store state;
  private final Store older;
  private final int tree;
  private final int mostBytes;
  private final int mostLoneBytes;
  private long bytes;
  private Optional<Reply.NextRow> rest = Optional.empty();

  /** {@code mostLoneBytes} is for its first row, which may be larger than a page. */
  RowPage(Store state, Store older, int tree, int mostBytes, int mostLoneBytes) {
    this.state = state;
    this.older = older;
    this.tree = tree;
    this.mostBytes = mostBytes;
    this.mostLoneBytes = mostLoneBytes;
  }

  /** The rows that fit, each as a patch to the older state's if one suits. */
  List<Reply.Row> read(Key key, long fromRow) {
    var rows = new ArrayList<Reply.Row>(1);
    state.scanPatchesAt(
        tree,
        key.high(),
        key.low(),
        fromRow,
        older,
        (row, isPatch, content) -> {
          int size = content.length + ROW_BYTES;
          if (bytes + size > (bytes == 0 ? mostLoneBytes : mostBytes)) {
            rest = Optional.of(new Reply.NextRow(row, size));
            return false;
          }
          bytes += size;
          return rows.add(new Reply.Row(row, isPatch, content));
        });
    return rows;
  }

  /** Present once it is full. */
  Optional<Reply.NextRow> rest() {
    return rest;
  }
}
