import blackboard.api.Program;
import blackboard.api.Rules;

/** A bag that only clients take from. */
public class Letters implements Program {
  record Letter(long id) {}

  @Override
  public void define(Rules rules) {
    rules.bag(Letter.class, rules.hashed(Long.class), Letter::id);
  }
}
