package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Rank;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Says where an index files each tuple. Stored indexes depend on every detail of it. */
public final class IndexKeys {
  /** All that decides an index's entries. A partition keeps one up from this, with no program. */
  @Since(5)
  public record Spec(int type, List<RankedField.Place> fields, Optional<Sorting> sorting) {}

  /** The order within each group, which is otherwise that of a scan. */
  @Since(5)
  public record Sorting(RankedField.Place field, boolean byArrival) {}

  /**
   * Where one tuple is filed.
   *
   * @param group a hash of the values that a search must give
   * @param place its place within that group, which a few others may share
   */
  public record Entry(long group, Key place) {}

  public final Spec spec;
  private final List<RankedField> fields;
  private final @Nullable RankedField sorted;
  private final boolean byArrival;

  public IndexKeys(Spec spec) {
    this.spec = spec;
    fields = spec.fields.stream().map(RankedField::new).toList();
    sorted = spec.sorting.map(it -> new RankedField(it.field)).orElse(null);
    byArrival = spec.sorting.map(Sorting::byArrival).orElse(false);
  }

  /** A tuple whose bytes are malformed has no entry. */
  public @Nullable Entry entryOf(Position position, Input tuple) {
    try {
      long group = 0;
      for (RankedField field : fields) group = with(group, field.in(tuple));
      return new Entry(
          group, sorted == null ? placeOf(position) : sorted.placeOf(position, tuple, byArrival));
    } catch (MalformedException _) {
      return null;
    }
  }

  /** The place of a search's cursor, which is a position or else a mark of its {@link Ordering}. */
  public Key placeOf(Position cursor) {
    return sorted == null ? new Key(cursor.key().high(), cursor.row()) : cursor.key();
  }

  /** Whether each group lies at one key of its type. */
  public boolean fixesKeyOf(TupleType type) {
    return fields.stream().anyMatch(it -> it.number() == type.keyField().orElse(-1));
  }

  boolean hasOrderOf(Filter filter) {
    return filter
        .range()
        .map(it -> sorted != null && it.field() == sorted.number() && it.byArrival() == byArrival)
        .orElse(sorted == null);
  }

  /** The group that has all of a filter's matches, if this index has such a one. */
  public OptionalLong groupOf(Filter filter) {
    long group = 0;
    for (RankedField field : fields) {
      Optional<Filter.Equal> given =
          filter.fields().stream().filter(it -> it.field() == field.number()).findFirst();
      if (given.isEmpty()) return OptionalLong.empty();
      group = with(group, field.ofValue(given.get().value()));
    }
    return OptionalLong.of(group);
  }

  private static long with(long group, Rank value) {
    return Ranking.mix(Ranking.mix(group, value.whole()), value.nanos());
  }
}
