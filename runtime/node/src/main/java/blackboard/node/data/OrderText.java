package blackboard.node.data;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * The order and the range of a template, as a URL or a command gives them.
 *
 * @param field its name, after a minus sign if the greatest value comes first
 */
public record OrderText(Optional<String> field, Optional<String> from, Optional<String> below) {
  static final OrderText NONE = new OrderText(Optional.empty(), Optional.empty(), Optional.empty());

  /** {@code value} reads a text as a value of the field with a given name. */
  Match<Record> addTo(Match<Record> match, BiFunction<String, String, Object> value) {
    if (field.isEmpty()) {
      if (equals(NONE)) return match;
      throw new Refused(
          Reason.INVALID, "a range is of the field that gives the order, so name one");
    }
    boolean descending = field.get().startsWith("-");
    String name = field.get().substring(descending ? 1 : 0);
    Match<Record> ordered = match.orderBy(name);
    if (from.isPresent()) ordered = ordered.from(value.apply(name, from.get()));
    if (below.isPresent()) ordered = ordered.below(value.apply(name, below.get()));
    return descending ? ordered.descending() : ordered;
  }
}
