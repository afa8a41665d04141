package blackboard.core.store;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds by brute force what {@link HeldStates} counts, so that tests can compare the two. */
final class Census {
  /**
   * A caller may put one array under two keys, or put it back after a removal. Each of those is a
   * row of its own to the count, as it is to the size of a live store.
   */
  private record RowPart(Object part, long birth, int tree, long high, long low, long row) {}

  private final Set<Object> pageParts = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<RowPart> rowParts = new HashSet<>();

  /** For each journal, the position from which its records have been counted. */
  private final Map<Journal, Long> journals = new HashMap<>();

  private long bytes;

  private Census() {}

  /** The heap that some states keep and a live store does not. */
  static long bytesBeyond(Store live, List<Store> states) {
    var census = new Census();
    census.add(live);
    long liveBytes = census.bytes;
    states.forEach(census::add);
    return census.bytes - liveBytes;
  }

  private void add(Store store) {
    JournalCursor cursor = store.cursor();
    long counted = journals.getOrDefault(cursor.journal, cursor.journal.end());
    if (cursor.position() < counted) {
      bytes += counted - cursor.position();
      journals.put(cursor.journal, cursor.position());
    }
    for (int tree = 0; tree < store.treeCount(); tree++) {
      Page root = store.root(tree);
      if (root != null) {
        add(tree, root);
      }
    }
  }

  private void add(int tree, Page page) {
    if (pageParts.contains(page)) {
      return;
    }
    page.visitParts((part, _, size) -> bytes += pageParts.add(part) ? size : 0);
    for (int i = 0; i < page.count; i++) {
      switch (page) {
        case Branch branch -> add(tree, branch.children[i]);
        case Leaf leaf -> addRow(tree, leaf, i);
      }
    }
  }

  private void addRow(int tree, Leaf leaf, int i) {
    leaf.visitRow(
        i,
        (part, birth, size) -> {
          var row = new RowPart(part, birth, tree, leaf.high(i), leaf.low(i), leaf.row(i));
          bytes += rowParts.add(row) ? size : 0;
        });
  }
}
