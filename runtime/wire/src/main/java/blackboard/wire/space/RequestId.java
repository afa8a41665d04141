package blackboard.wire.space;

import java.util.Optional;

/**
 * Makes a change apply once at a partition: a repeat gets the first reply.
 *
 * @param session random, or derived from an idempotency key
 * @param doneBelow the client will never again ask about lower sequence numbers of this session, so
 *     their replies can go
 * @param ageMillis how long before this copy the request was first sent
 * @param sentAfter what the leader's clock had passed when this copy was sent, which bounds how
 *     long it was on its way. Only a caller that hands it over directly may leave that out.
 * @param revision the newest revision of the program that the client knows of, or 0
 */
public record RequestId(
    Key session,
    long sequence,
    long doneBelow,
    long ageMillis,
    Optional<Moment> sentAfter,
    int revision) {

  /**
   * A reading of a partition's clock. A new leader may set the clock back, so it names the term.
   */
  public record Moment(long term, long millis) {
    /** From a client that has not heard from the partition yet. */
    public static final Moment UNKNOWN = new Moment(-1, 0);
  }

  public RequestId(Key session, long sequence, long doneBelow, long ageMillis) {
    this(session, sequence, doneBelow, ageMillis, Optional.empty(), 0);
  }
}
