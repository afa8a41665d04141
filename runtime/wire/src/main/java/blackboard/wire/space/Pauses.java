package blackboard.wire.space;

import java.util.Collection;
import java.util.List;

/**
 * What a revision keeps from running.
 *
 * @param rules those that an operator has paused, by name
 * @param held whether a deploy holds the space, so that no task starts and no write is taken
 */
public record Pauses(List<String> rules, boolean held) {
  /**
   * The formats have no field for a hold, so it is stored and sent as the name of a paused rule.
   */
  private static final String HOLD = "(all, while a deploy checks the stored tuples)";

  static Pauses decode(Collection<String> names) {
    return new Pauses(names.stream().filter(name -> !name.equals(HOLD)).toList(), isHeld(names));
  }

  static boolean isHeld(Collection<String> names) {
    return names.contains(HOLD);
  }

  /** The name by which a request begins or ends a hold. */
  public static String holdsName() {
    return HOLD;
  }
}
