package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.Optional;

/**
 * Makes a change apply once at a partition: a repeat gets the first reply.
 *
 * @param session random, or derived from an idempotency key
 * @param doneBelow the client will never again ask about lower sequence numbers of this session, so
 *     their replies can go
 * @param ageMillis how long before this copy the request was first sent; under an idempotency key,
 *     its call was made
 * @param sentAfter what the leader's clock had passed when this copy was sent, which bounds how
 *     long it was on its way and so sets its {@link #endMillis}. Only a caller that hands it over
 *     directly may leave that out.
 * @param revision the newest revision of the program that the client knows of, or 0
 * @param isForWriter whether a node sends it for a caller that has only the role write
 */
public record RequestId(
    Key session,
    long sequence,
    long doneBelow,
    long ageMillis,
    Optional<Moment> sentAfter,
    int revision,
    @Since(7) boolean isForWriter) {

  /** A reading of a leader's clock. Each leader has its own, so it names the term. */
  public record Moment(long term, long millis) {
    /** From a client that has not heard from the partition yet. */
    public static final Moment UNKNOWN = new Moment(-1, 0);
  }

  /** Whether any client may repeat it, so that none can say that it is done with its reply. */
  public boolean isShared() {
    return doneBelow <= 0;
  }

  /** Past this age, a request whose id is not known may have applied and been forgotten. */
  public long mostAgeMillis() {
    return isShared() ? Timings.RETRY_CHANGE_MILLIS : Timings.IDEMPOTENCY_MILLIS;
  }

  /** Once its leader's clock is past this, this copy does not apply. */
  public long endMillis() {
    return sentAfter.map(it -> it.millis + mostAgeMillis() - ageMillis).orElse(Long.MAX_VALUE);
  }

  /**
   * The same id for a copy that ends no later than this. It names an earlier moment, which the
   * clock had passed too, so leaders of every release keep to the end.
   */
  public RequestId endingBy(long leaderMillis) {
    long soonerMillis = Math.max(0, endMillis() - leaderMillis);
    Moment sent = sentAfter.orElseThrow();
    return after(new Moment(sent.term, sent.millis - soonerMillis));
  }

  /** The same id for a copy that is sent after this moment. */
  public RequestId after(Moment moment) {
    return new RequestId(
        session, sequence, doneBelow, ageMillis, Optional.of(moment), revision, isForWriter);
  }

  /** The same id for a copy that names this revision. */
  public RequestId atRevision(int other) {
    return new RequestId(session, sequence, doneBelow, ageMillis, sentAfter, other, isForWriter);
  }

  public RequestId(
      Key session,
      long sequence,
      long doneBelow,
      long ageMillis,
      Optional<Moment> sentAfter,
      int revision) {
    this(session, sequence, doneBelow, ageMillis, sentAfter, revision, false);
  }

  public RequestId(Key session, long sequence, long doneBelow, long ageMillis) {
    this(session, sequence, doneBelow, ageMillis, Optional.empty(), 0);
  }
}
