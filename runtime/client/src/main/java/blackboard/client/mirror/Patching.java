package blackboard.client.mirror;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works out a key's rows at the end of a path. Any thread may, and as often as it likes. */
public final class Patching {
  private Patching() {}

  /**
   * The rows after some parts of strides, or null if they must be fetched. However many versions
   * changed them, they are decoded once.
   *
   * @param first the rows before the first part, if they are at hand
   */
  public static @Nullable KeyRows<Object> along(
      List<Stride.Part> path, Key key, @Nullable KeyRows<Object> first, Codec<Object> codec) {
    KeyRows<Object> base = first;
    var unmade = new ArrayDeque<List<Reply.Row>>(2);
    Stride.Part last = null;
    for (Stride.Part part : path.reversed()) {
      if (part.names.isUnknown()) return null;
      int index = part.names.indexOf(key);
      if (index < 0) continue;
      KeyRows<Object> made = part.made(index);
      if (made != null) {
        base = made;
        break;
      }
      List<Reply.Row> sent = part.sent(index);
      if (sent == null) return null;
      unmade.addFirst(sent);
      if (last == null) last = part;
    }
    if (last == null) return base;
    if (base == null || !base.takesPatches()) return null;
    try {
      List<Reply.Row> change = unmade.remove();
      for (List<Reply.Row> later : unmade) change = followedBy(base, change, later, codec);
      var rows = new KeyRows<>(key, codec, last.version, change, base);
      last.keep(last.names.indexOf(key), rows);
      return rows;
    } catch (RuntimeException | AssertionError | StackOverflowError _) {
      // A row that its record refuses fails whoever reads it, and must not stop the mirror.
      return null;
    }
  }

  /** Two changes as one. Patches cannot be added up, so a row that both patch comes out whole. */
  private static List<Reply.Row> followedBy(
      KeyRows<Object> base, List<Reply.Row> first, List<Reply.Row> second, Codec<Object> codec) {
    Map<Long, Reply.Row> earlier = new HashMap<>();
    first.forEach(row -> earlier.put(row.row(), row));
    List<Reply.Row> both = new ArrayList<>();
    for (Reply.Row row : second) {
      Reply.Row before = row.patch() ? Objects.requireNonNull(earlier.get(row.row())) : null;
      if (before == null) {
        both.add(row);
      } else if (Patch.isEmpty(row.bytes())) {
        both.add(before);
      } else {
        byte[] bytes = before.patch() ? base.copyOf(row.row(), codec) : before.bytes().clone();
        if (before.patch()) Patch.applyInPlace(bytes, before.bytes());
        Patch.applyInPlace(bytes, row.bytes());
        both.add(new Reply.Row(row.row(), false, bytes));
      }
    }
    return both;
  }
}
