package blackboard.client;

import blackboard.program.Schema;
import java.util.List;

/** A text of tuples, of which each revision of a program makes its own records. */
@Internal
public interface TupleSource {
  /** Throws {@link BlackboardException.Refused} if that program does not accept them. */
  List<Record> under(Schema program);

  /** Whether the tuples go on with a long text, of which an earlier call has written the start. */
  default boolean isLaterPart() {
    return false;
  }
}
