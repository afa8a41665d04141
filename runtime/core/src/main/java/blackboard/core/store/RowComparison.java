package blackboard.core.store;

import blackboard.wire.space.Patch;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares one store's rows with another's, by the journal if that knows and else by their bytes.
 */
record RowComparison(JournalCursor older, JournalCursor newer) {
  /** Whether a row that was visited as changed has the same bytes after all. */
  boolean isSame(Leaf before, int i, Leaf after, int j) {
    if (before.length(i) != after.length(j) || Leaf.packs(after.length(j))) {
      return false;
    }
    byte[] known = knownPatch(before, i, after, j);
    return known != null ? Patch.isEmpty(known) : compare(before, i, after, j, Arrays::equals);
  }

  /** What turns the older store's row into the newer one's, if a patch suits them. */
  byte @Nullable [] patch(Leaf before, int i, Leaf after, int j) {
    if (!Patch.suits(before.length(i), after.length(j))) {
      return null;
    }
    byte[] known = knownPatch(before, i, after, j);
    return known != null ? known : compare(before, i, after, j, Patch::between);
  }

  private byte @Nullable [] knownPatch(Leaf before, int i, Leaf after, int j) {
    if (!after.sharesLarge(j, before, i)) {
      return null;
    }
    PatchedRow row = after.patchedRow(j);
    if (row == null) {
      return Patch.empty();
    }
    long from = older.positionIn(row.journal);
    long until = newer.positionIn(row.journal);
    if (from == until) {
      return Patch.empty();
    }
    return from < until ? older.onlyPatch(row, until) : null;
  }

  private <T> T compare(Leaf before, int i, Leaf after, int j, BiFunction<byte[], byte[], T> how) {
    byte[] bytes = after.bytes(j, newer);
    return before.look(i, older, earlier -> how.apply(earlier, bytes));
  }
}
