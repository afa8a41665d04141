package blackboard.wire.space;

import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A client's template: tuples of one type whose named fields have given values.
 *
 * @param key if present, only this key is searched
 */
public record Filter(int type, Optional<Key> key, List<Equal> fields) {
  /** The field at this index has the value with this encoding. */
  public record Equal(int field, byte[] value) {}

  /** Many released messages hold a filter, so its {@link Range} travels as this field's value. */
  private static final int RANGE_FIELD = -2;

  private static final Codec<Range> RANGES = Codec.of(Range.class);

  public Filter within(Range range) {
    var more = new ArrayList<>(fields);
    more.add(new Equal(RANGE_FIELD, RANGES.encode(range)));
    return new Filter(type, key, more);
  }

  public Optional<Range> range() {
    return hasRange() ? Optional.of(RANGES.decode(fields.getLast().value)) : Optional.empty();
  }

  public boolean hasRange() {
    return !fields.isEmpty() && fields.getLast().field == RANGE_FIELD;
  }

  public Filter withoutRange() {
    return hasRange() ? new Filter(type, key, fields.subList(0, fields.size() - 1)) : this;
  }
}
