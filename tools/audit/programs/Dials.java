import blackboard.api.Program;
import blackboard.api.Rules;

/** Rows that clients set and read, with no rule. */
public class Dials implements Program {
  record Dial(long id, long value) {}

  @Override
  public void define(Rules rules) {
    rules.table(Dial.class, rules.hashed(Long.class), Dial::id);
  }
}
