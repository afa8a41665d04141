import blackboard.api.Program;
import blackboard.api.Rules;

/** Large rows, to fill the nodes' heaps with. */
public class Loads implements Program {
  record Load(long id, String text) {}

  @Override
  public void define(Rules rules) {
    rules.table(Load.class, rules.hashed(Long.class), Load::id);
  }
}
