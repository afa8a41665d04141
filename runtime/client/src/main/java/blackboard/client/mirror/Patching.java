package blackboard.client.mirror;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A key's rows, and the changes to them that a path has brought and that are not made yet. However
 * many those are, the rows are decoded once. Any thread may do that, and as often as it likes.
 */
public final class Patching {
  private final KeyRows<Object> base;
  private final Collection<List<Reply.Row>> unmade;

  /** The part with the last of those. */
  private final Stride.@Nullable Part last;

  private Patching(
      KeyRows<Object> base, Collection<List<Reply.Row>> unmade, Stride.@Nullable Part last) {
    this.base = base;
    this.unmade = unmade;
    this.last = last;
  }

  /**
   * Null if the rows after these parts of strides must be fetched.
   *
   * @param first the rows before the first part, if they are at hand
   */
  public static @Nullable Patching of(
      List<Stride.Part> path, Key key, @Nullable KeyRows<Object> first) {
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
    if (base == null) return null;
    boolean fits =
        last == null
            || base.takesPatches()
            || unmade.getFirst().stream().noneMatch(Reply.Row::patch);
    return fits ? new Patching(base, unmade, last) : null;
  }

  /** The rows after some parts of strides, or null if they must be fetched. */
  public static @Nullable KeyRows<Object> along(
      List<Stride.Part> path, Key key, @Nullable KeyRows<Object> first, Codec<Object> codec) {
    Patching patching = of(path, key, first);
    if (patching == null) return null;
    Stride.Part last = patching.last;
    if (last == null) return patching.base;
    try {
      KeyRows<Object> rows = patching.make(last.version, patching.unmade, codec);
      last.keep(last.names.indexOf(key), rows);
      return rows;
    } catch (RuntimeException | AssertionError | StackOverflowError _) {
      // A row that its record refuses fails whoever reads it, and must not stop the mirror.
      return null;
    }
  }

  public boolean takesPatches() {
    return base.takesPatches();
  }

  /** The rows after one more change, which was fetched. */
  public KeyRows<Object> followedBy(long version, List<Reply.Row> fetched, Codec<Object> codec) {
    var changes = new ArrayList<List<Reply.Row>>();
    if (fetched.stream().anyMatch(Reply.Row::patch)) changes.addAll(unmade);
    changes.add(fetched);
    return make(version, changes, codec);
  }

  private KeyRows<Object> make(
      long version, Collection<List<Reply.Row>> changes, Codec<Object> codec) {
    List<Reply.Row> all = null;
    for (List<Reply.Row> change : changes) all = all == null ? change : joined(all, change, codec);
    return new KeyRows<>(base.key(), codec, version, Objects.requireNonNull(all), base);
  }

  /** Two changes as one. Patches cannot be added up, so a row that both patch comes out whole. */
  private List<Reply.Row> joined(
      List<Reply.Row> first, List<Reply.Row> second, Codec<Object> codec) {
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
