package blackboard.client.mirror;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key's rows, and the changes to them that a path has brought and that are not made yet. However
 * many those are, the rows are copied once. Any thread may do that, and as often as it likes.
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
    for (int i = path.size() - 1; i >= 0; i--) {
      Stride.Part part = path.get(i);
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

  /**
   * The rows after some parts of strides, or null if they must be fetched.
   *
   * @param mayWait whether they may be left for their first reader to {@link KeyRows#make make}
   */
  public static @Nullable KeyRows<Object> along(
      List<Stride.Part> path,
      Key key,
      @Nullable KeyRows<Object> first,
      Codec<Object> codec,
      boolean mayWait) {
    Patching patching = of(path, key, first);
    if (patching == null) return null;
    Stride.Part last = patching.last;
    if (last == null) return patching.base;
    WaitingPatches earlier = WaitingPatches.of(patching.base);
    WaitingPatches all = mayWait ? earlier.with(patching.unmade) : null;
    KeyRows<Object> rows =
        all != null
            ? new KeyRows<>(last.version, all)
            : tryToMake(earlier, patching.unmade, last.version, codec);
    if (rows != null) last.keep(last.names.indexOf(key), rows);
    return rows;
  }

  public boolean takesPatches() {
    return base.takesPatches();
  }

  /** The rows after one more change, which was fetched. */
  public KeyRows<Object> followedBy(long version, List<Reply.Row> fetched, Codec<Object> codec) {
    var changes = new ArrayList<>(unmade);
    changes.add(fetched);
    return make(WaitingPatches.of(base), changes, version, codec);
  }

  /** A row that its record refuses fails whoever then fetches it, and must not stop the mirror. */
  static @Nullable KeyRows<Object> tryToMake(
      WaitingPatches earlier,
      Collection<List<Reply.Row>> later,
      long version,
      Codec<Object> codec) {
    try {
      return make(earlier, later, version, codec);
    } catch (RuntimeException | AssertionError | StackOverflowError _) {
      return null;
    }
  }

  private static KeyRows<Object> make(
      WaitingPatches earlier,
      Collection<List<Reply.Row>> later,
      long version,
      Codec<Object> codec) {
    List<List<Reply.Row>> changes = earlier.changes();
    changes.addAll(later);
    KeyRows<Object> base = earlier.base;
    return new KeyRows<>(base.key(), codec, version, base, Revision.of(changes), Long.MAX_VALUE);
  }
}
