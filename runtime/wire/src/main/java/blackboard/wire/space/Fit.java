package blackboard.wire.space;

import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The tuples that a taker's record can hold. A take passes over the others.
 *
 * @param fields how many of the type's stored fields the record has
 * @param refused the {@link #fingerprint}s of tuples that its constructor has refused. A take that
 *     waits names them so, since a row may be replaced by one that fits.
 * @param places where it has refused others, for a take that does not wait. It would never be done
 *     with the values of a row that keeps changing.
 * @param only unless it is empty, nothing else is taken
 */
public record Fit(int fields, List<Long> refused, List<Position> places, List<Seen> only) {
  /** A tuple that its taker has read, for as long as it lies there unchanged. */
  public record Seen(Position position, long fingerprint) {}

  public static final int ALL_FIELDS = Integer.MAX_VALUE;

  public Fit(int fields) {
    this(fields, List.of(), List.of(), List.of());
  }

  public static Fit only(int fields, List<Found> tuples) {
    List<Seen> seen =
        tuples.stream().map(it -> new Seen(it.position(), fingerprint(it.bytes()))).toList();
    return new Fit(fields, List.of(), List.of(), seen);
  }

  public Fit without(List<Found> tuples, boolean waits) {
    var values = new ArrayList<>(refused);
    var rows = new ArrayList<>(places);
    for (Found tuple : tuples) {
      if (waits) {
        values.add(fingerprint(tuple.bytes()));
      } else {
        rows.add(tuple.position());
      }
    }
    return new Fit(fields, values, rows, only);
  }

  public int refusedCount() {
    return refused.size() + places.size();
  }

  public static long fingerprint(byte[] tuple) {
    return ByteBuffer.wrap(Digests.sha256().digest(tuple)).getLong();
  }
}
