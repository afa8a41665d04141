package blackboard.program;

import blackboard.api.Snapshot;
import java.util.function.BiFunction;

/** Read-only code that answers one class of question from a snapshot. */
public record QueryDef(Class<?> question, BiFunction<Object, Snapshot, Object> body) {
  public String name() {
    return question.getSimpleName();
  }
}
