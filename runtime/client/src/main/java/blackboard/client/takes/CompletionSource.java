package blackboard.client.takes;

import blackboard.client.Completion;
import blackboard.client.Internal;
import blackboard.program.Schema;
import java.util.List;
import java.util.Optional;

/** A text of completions, of whose outputs each revision of a program makes its own records. */
@Internal
public interface CompletionSource {
  /**
   * Throws {@link BlackboardException.Refused} if the program does not accept them.
   *
   * @param earlier a program to use in place of the present one
   */
  List<Completion> under(Optional<Schema> earlier);
}
