package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.List;

/** One thing that a partition remembers so that a repeat changes nothing. Backups store these. */
@Since(6)
public sealed interface Memo {
  /** The reply to a request under an idempotency key, or the key's first use. */
  @Since(6)
  record Replied(Key session, long sequence, long ageMillis, byte[] reply) implements Memo {}

  /** The latest step of a take under an idempotency key. */
  @Since(6)
  record Stepped(Key session, long ageMillis, long number, byte[] step) implements Memo {}

  @Since(6)
  record Appended(Key source, SourceProgress progress) implements Memo {}

  /** The tuples of a drain's open batch, which its holder may have dealt with already. */
  @Since(6)
  record Draining(long holder, int type, long batch, List<Position> tuples) implements Memo {}
}
