package blackboard.client.context;

import blackboard.wire.space.Timings;

/**
 * The client's limits.
 *
 * @param timeoutMillis how long a call is retried, on top of any wait that it asks for
 * @param silenceMillis how long a node may be silent before it is taken for dead
 * @param pendingBytes the most bytes of writes that may be unfinished at once
 * @param openReadBytes past so much memory for unanswered reads, searches without a key take turns
 */
public record ClientSettings(
    long timeoutMillis, long silenceMillis, long pendingBytes, long openReadBytes) {
  public static final ClientSettings DEFAULT =
      new ClientSettings(Timings.CALL_MILLIS, 1000, 256 << 20);

  public ClientSettings(long timeoutMillis, long silenceMillis, long pendingBytes) {
    this(timeoutMillis, silenceMillis, pendingBytes, 256 << 20);
  }
}
