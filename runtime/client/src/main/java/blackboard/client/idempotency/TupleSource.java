package blackboard.client.idempotency;

import blackboard.client.Internal;
import blackboard.program.Schema;
import java.util.List;
import java.util.OptionalLong;

/** A text of tuples, of which each revision of a program makes its own records. */
@Internal
public interface TupleSource {
  /** Throws {@link BlackboardException.Refused} if that program does not accept them. */
  List<Record> under(Schema program);

  /** A hash that only the same tuples of the same text have, whichever program reads it. */
  default OptionalLong fingerprint() {
    return OptionalLong.empty();
  }

  /** Whether the tuples go on with a long text, of which an earlier call has written the start. */
  default boolean isLaterPart() {
    return false;
  }
}
