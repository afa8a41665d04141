package blackboard.client.mirror;

import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one row comes about, over any number of versions. Patches cannot be added up, so they are
 * applied in turn to one copy.
 *
 * @param whole the bytes to start from, or null for the row that the key had
 */
record Revision(long row, byte @Nullable [] whole, List<byte[]> patches) {
  /** Each change names all the rows that a key then has, in their order. */
  static List<Revision> of(List<List<Reply.Row>> changes) {
    List<Revision> all = new ArrayList<>(changes.getLast().size());
    int[] places = new int[changes.size()];
    for (Reply.Row last : changes.getLast()) {
      List<byte[]> newestFirst = new ArrayList<>(last.patch() ? changes.size() : 0);
      Reply.Row row = last;
      for (int earlier = changes.size() - 2; row.patch(); earlier--) {
        if (!Patch.isEmpty(row.bytes())) newestFirst.add(row.bytes());
        if (earlier < 0) break;
        do {
          row = changes.get(earlier).get(places[earlier]++);
        } while (row.row() != last.row());
      }
      all.add(new Revision(last.row(), row.patch() ? null : row.bytes(), newestFirst.reversed()));
    }
    return all;
  }

  boolean changesNothing() {
    return whole == null && patches.isEmpty();
  }
}
