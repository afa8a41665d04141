package blackboard.wire.space;

import blackboard.wire.Digests;
import blackboard.wire.codec.Since;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Some tuples of a keyed take, named by digests of their bytes. */
@Since(8)
public record TakenTuples(TakeId take, long[] digests) {
  public static TakenTuples of(TakeId take, List<byte[]> tuples) {
    return new TakenTuples(take, tuples.stream().mapToLong(TakenTuples::digest).toArray());
  }

  /** A test for these tuples, which passes equal ones only as often as they are named. */
  public Predicate<byte[]> eachOnce() {
    Map<Long, Integer> left = new HashMap<>();
    Arrays.stream(digests).forEach(it -> left.merge(it, 1, Integer::sum));
    return tuple -> left.merge(digest(tuple), -1, Integer::sum) >= 0;
  }

  private static long digest(byte[] tuple) {
    return ByteBuffer.wrap(Digests.sha256().digest(tuple)).getLong();
  }
}
