package blackboard.core.channel;

import java.util.HashMap;
import java.util.Map;

/**
 * What has been sent on trial to one partition that is out of room. Nobody can tell beforehand
 * whether a trigger will fill it or empty it. So each source, such as a rule, may send some, and
 * more after each {@link Relief}. A producer that is ahead thus cannot shut out its consumer.
 */
final class Trials {
  /** Long enough for a partition to say that a trial has helped. */
  private static final long VERDICT_MILLIS = 2000;

  private record Sent(long bytes, long lastMillis) {}

  private final Map<String, Sent> bySource = new HashMap<>();

  long sentBytes(String source) {
    Sent sent = bySource.get(source);
    return sent == null ? 0 : sent.bytes;
  }

  void add(String source, long bytes, long nowMillis) {
    bySource.put(source, new Sent(sentBytes(source) + bytes, nowMillis));
  }

  boolean awaitsVerdict(String source, long nowMillis) {
    Sent sent = bySource.get(source);
    return sent != null && nowMillis - sent.lastMillis < VERDICT_MILLIS;
  }
}
