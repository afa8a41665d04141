package blackboard.wire.space;

/**
 * Makes a change apply once at a partition: a repeat gets the first reply.
 *
 * @param session random, or derived from an idempotency key
 * @param doneBelow the client will never again ask about lower sequence numbers of this session, so
 *     their replies can go
 * @param ageMillis how long ago this request was first sent
 */
public record RequestId(Key session, long sequence, long doneBelow, long ageMillis) {
  /** A request older than this is refused unless its reply is still known. */
  public static final long MAX_AGE_MILLIS = 10 * 60_000;
}
