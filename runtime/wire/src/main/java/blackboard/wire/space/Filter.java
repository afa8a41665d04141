package blackboard.wire.space;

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
}
