package blackboard.client.mirror;

import blackboard.wire.space.Key;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What changed in one partition up to a version, from an earlier one: one push, or a gap that was
 * read. A mirror goes from one view to the next by a <em>path</em> of strides in each partition.
 */
public final class Stride {
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingLong(Key::high).thenComparingLong(Key::low);

  /** The keys of one table that changed, in order. It is all that an old view keeps of a stride. */
  public static final class Names {
    /** Stands for any key, when the earlier version was no longer there to compare with. */
    static final Names UNKNOWN = new Names(new Key[0]);

    public final Key[] keys;

    private Names(Key[] keys) {
      this.keys = keys;
    }

    int indexOf(Key key) {
      return Arrays.binarySearch(keys, key, KEY_ORDER);
    }

    public boolean isUnknown() {
      return equals(UNKNOWN);
    }

    public boolean mayInclude(Key key) {
      return isUnknown() || indexOf(key) >= 0;
    }
  }

  /** One table's part of a stride. */
  public static final class Part {
    final long version;
    public final Names names;
    private final List<Push.Change> changes;

    /** The rows that the changes have been found to make. A race only makes some twice. */
    private final @Nullable KeyRows<?>[] made;

    private Part(long version, Names names, List<Push.Change> changes) {
      this.version = version;
      this.names = names;
      this.changes = changes;
      this.made = new KeyRows<?>[changes.size()];
    }

    private static Part of(long version, List<Push.Change> changes) {
      var keys = new Key[changes.size()];
      Arrays.setAll(keys, i -> changes.get(i).key());
      return new Part(version, new Names(keys), changes);
    }

    @Nullable List<Reply.Row> sent(int index) {
      return changes.get(index).rows();
    }

    @SuppressWarnings("unchecked") // Only keep() stores rows.
    synchronized @Nullable KeyRows<Object> made(int index) {
      return (KeyRows<Object>) made[index];
    }

    synchronized void keep(int index, KeyRows<Object> rows) {
      made[index] = rows;
    }
  }

  public final long version;
  public final long parked;
  final long sizeBytes;
  private final List<Part> tables = new ArrayList<>();

  /** Whether its rows were made as it arrived. */
  public volatile boolean prepared;

  Stride(Push push, long sizeBytes) {
    this.version = push.version();
    this.parked = push.parked();
    this.sizeBytes = sizeBytes;
    push.tables().forEach(changes -> tables.add(Part.of(version, changes)));
  }

  /** A push says nothing of a table that the space gained after the subscription was made. */
  public Part table(int index) {
    return index < tables.size() ? tables.get(index) : unknown();
  }

  private Part unknown() {
    return new Part(version, Names.UNKNOWN, List.of());
  }

  /**
   * The way to a version in a partition that was not followed, so that any key may have changed.
   */
  public static Stride unheard(long version) {
    var stride = new Stride(new Reply.Version(version, 0), List.of());
    stride.prepared = true;
    return stride;
  }

  /** A gap, with each table's changed keys if they are known. */
  public Stride(Reply.Version reached, List<Optional<Reply.Changed>> changed) {
    this.version = reached.version();
    this.parked = 0;
    this.sizeBytes = 0;
    for (Optional<Reply.Changed> table : changed) {
      tables.add(
          table
              .map(some -> some.keys().stream().map(key -> new Push.Change(key, null)).toList())
              .map(changes -> Part.of(version, changes))
              .orElseGet(this::unknown));
    }
  }
}
