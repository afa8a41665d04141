package meridian.rules.transit;

/**
 * A report that is in force. Each feed has a range of rows in every bucket.
 *
 * @param feed the number that the rules have given it
 * @param order among several for one trip, the highest counts
 */
public record Report(int feed, long entity, long order, long endMillis, TripReport says) {
  public static final int BUCKETS = 256;
  private static final int ENTITY_BITS = 43;

  static int bucketOf(long entity) {
    return Math.floorMod(entity, BUCKETS);
  }

  static long firstRow(int feed) {
    return Math.multiplyExact(feed, 1L << ENTITY_BITS);
  }

  static long rowOf(int feed, long entity) {
    return firstRow(feed) + (entity >>> (Long.SIZE - ENTITY_BITS));
  }

  long bucket() {
    return bucketOf(entity);
  }

  long row() {
    return rowOf(feed, entity);
  }
}
