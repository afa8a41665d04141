package blackboard.client;

import blackboard.program.Schema;
import java.util.List;

/** A text of tuples, of which each revision of a program makes its own records. */
@Internal
public interface TupleSource {
  /** Throws {@link BlackboardException.Refused} if that program does not accept them. */
  List<Record> under(Schema program);
}
