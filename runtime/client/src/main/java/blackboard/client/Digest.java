package blackboard.client;

import blackboard.client.mirror.KeyRows;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongToIntFunction;

/**
 * What a reader has worked out from the rows at one integer key of some mirrored tables. The mirror
 * keeps it until one of those rows changes or is evicted, and {@link MirrorView#digest} finds it
 * with fewer waits for memory than a single row.
 */
public abstract class Digest {
  /**
   * One kind of digest. A mirror knows it by its identity, so keep it in a constant.
   *
   * @param tables each with one row at a key
   * @param number gives keys small numbers, of which 24 bits count; two with the same number
   *     displace each other, and memory is taken for a thousand numbers at a time
   * @param make given each table's row, in order; it must not read the view
   */
  public record Recipe<D extends Digest>(
      List<Class<? extends Record>> tables,
      LongToIntFunction number,
      Function<List<Record>, D> make) {}

  long key;
  long fromVersion;

  /** When its rows were last marked as read. */
  int usedSecond;

  List<KeyRows<Object>> sources = List.of();

  protected Digest() {}

  /** Its rows have been the same from this version to that of the view which gave it. */
  public final long fromVersion() {
    return fromVersion;
  }
}
