package blackboard.wire.space;

import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The tuples that a taker's record can hold. A take passes over the others.
 *
 * @param fields how many of the type's fields the record has
 * @param refused the {@link #fingerprint}s of the tuples that its constructor has refused. A place
 *     would not do, since a row may be replaced by one that fits.
 */
public record Fit(int fields, List<Long> refused) {
  public static final int ALL_FIELDS = Integer.MAX_VALUE;

  public Fit(int fields) {
    this(fields, List.of());
  }

  public static long fingerprint(byte[] tuple) {
    return ByteBuffer.wrap(Digests.sha256().digest(tuple)).getLong();
  }
}
