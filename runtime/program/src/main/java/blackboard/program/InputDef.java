package blackboard.program;

import blackboard.api.Template;
import blackboard.program.gates.Gates;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One input of a rule besides its trigger.
 *
 * @param key the key from the trigger, a list of keys for {@code TAKE_ANY}; null for the trigger's
 *     own key
 * @param suits a test of the trigger and a candidate tuple
 */
public record InputDef(
    Kind kind,
    TupleType type,
    @Nullable Function<Object, Object> key,
    @Nullable BiPredicate<Object, Object> suits)
    implements Template<Object, Object> {

  /** The method of a bag or table that made the template. */
  public enum Kind {
    TAKE,
    TAKE_ANY,
    READ,
    GATHER,
    ALL,
    EXISTING,
    SLOT,
    ROWS
  }

  Gates.Input asTested() {
    return new Gates.Input(
        switch (kind) {
          case TAKE, READ -> Gates.Kind.TUPLE;
          case EXISTING -> Gates.Kind.EXISTING_ROW;
          case SLOT -> Gates.Kind.SLOT;
          case TAKE_ANY, GATHER, ALL, ROWS -> Gates.Kind.SEVERAL;
        },
        suits instanceof Suits written ? Optional.of(written.site()) : Optional.empty());
  }
}
