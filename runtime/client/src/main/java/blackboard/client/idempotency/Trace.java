package blackboard.client.idempotency;

/** A place where an attempt leaves its reply once it has applied there. */
public record Trace(int partition, long sequence) {
  /** The steps of a take, which lie at the attempt's anchor. */
  public static final Trace STEPS = new Trace(-1, -1);
}
