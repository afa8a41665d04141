package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.api.Rules;

/** A client's copy of part of {@link Workshop}, which lacks the deployed record's check. */
public class Lax implements Program {
  public record Line(long order, long number, String item) {}

  @Override
  public void define(Rules rules) {
    rules.table(Line.class, rules.hashed(Long.class), Line::order, Line::number);
  }
}
