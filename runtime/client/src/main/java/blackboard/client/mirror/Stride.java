package blackboard.client.mirror;

import blackboard.wire.space.Key;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What changed in one partition up to a version, from an earlier one: one push, or a gap that was
 * read. A mirror goes from one view to the next by a <em>path</em> of strides in each partition.
 */
public final class Stride {
  /** In place of a count of parked tasks, which only pushes and announcements have. */
  public static final long UNCOUNTED = -1;

  /** The keys of one table that changed, in order. It is all that an old view keeps of a stride. */
  public static final class Names {
    /** Stands for any key, when the earlier version was no longer there to compare with. */
    static final Names UNKNOWN = new Names(List.of());

    /** Each key's two halves. As objects they would be most of what a young collection visits. */
    private final long[] halves;

    private Names(List<Key> keys) {
      halves = new long[2 * keys.size()];
      int at = 0;
      for (Key key : keys) {
        halves[at++] = key.high();
        halves[at++] = key.low();
      }
    }

    public int count() {
      return halves.length / 2;
    }

    public Key key(int index) {
      return new Key(halves[2 * index], halves[2 * index + 1]);
    }

    /** Negative if it is not among them. */
    int indexOf(Key key) {
      int first = 0;
      int end = count();
      while (first < end) {
        int middle = (first + end) >>> 1;
        int order = Long.compare(halves[2 * middle], key.high());
        if (order == 0) order = Long.compare(halves[2 * middle + 1], key.low());
        if (order == 0) return middle;
        if (order < 0) first = middle + 1;
        else end = middle;
      }
      return -1;
    }

    public boolean isUnknown() {
      return equals(UNKNOWN);
    }

    /** Whether it is known that no key changed. */
    public boolean isEmpty() {
      return halves.length == 0 && !isUnknown();
    }

    public boolean mayInclude(Key key) {
      return isUnknown() || indexOf(key) >= 0;
    }
  }

  /** The keys of one table that differ from those of an earlier version. */
  public record Difference(long since, List<Key> keys) {}

  /** One table's part of a stride. */
  public static final class Part {
    final long version;
    public final Names names;
    private final List<Push.Change> changes;

    /** For a gap that was read, the version with which its end was compared; else -1. */
    public final long since;

    /** The keys that differ from that version's, which may lie before the gap. */
    public final Names differing;

    /** The rows that the changes have been found to make. A race only makes some twice. */
    private final @Nullable KeyRows<?>[] made;

    private Part(long version, Names names, List<Push.Change> changes) {
      this(version, names, changes, -1, names);
    }

    private Part(
        long version, Names names, List<Push.Change> changes, long since, Names differing) {
      this.version = version;
      this.names = names;
      this.changes = changes;
      this.since = since;
      this.differing = differing;
      this.made = new KeyRows<?>[changes.size()];
    }

    private static Part of(long version, List<Push.Change> changes) {
      List<Key> keys = new ArrayList<>(changes.size());
      for (Push.Change change : changes) keys.add(change.key());
      return new Part(version, new Names(keys), changes);
    }

    private static Part ofGap(long start, long version, Difference difference) {
      var differing = new Names(difference.keys);
      Names names = difference.since == start ? differing : Names.UNKNOWN;
      return new Part(version, names, List.of(), difference.since, differing);
    }

    @Nullable List<Reply.Row> sent(int index) {
      return changes.isEmpty() ? null : changes.get(index).rows();
    }

    @SuppressWarnings("unchecked") // Only keep() stores rows.
    synchronized @Nullable KeyRows<Object> made(int index) {
      return changes.isEmpty() ? null : (KeyRows<Object>) made[index];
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
    Part unchanged = Part.of(version, List.of());
    for (List<Push.Change> changes : push.tables()) {
      tables.add(changes.isEmpty() ? unchanged : Part.of(version, changes));
    }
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
    return new Stride(version, version, List.of());
  }

  /** A gap, with each table's difference if any earlier version was left to compare with. */
  public Stride(long start, long end, List<Optional<Difference>> differences) {
    this.version = end;
    this.parked = UNCOUNTED;
    this.sizeBytes = 0;
    this.prepared = true;
    for (Optional<Difference> table : differences) {
      tables.add(table.map(it -> Part.ofGap(start, end, it)).orElseGet(this::unknown));
    }
  }
}
