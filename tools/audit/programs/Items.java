import blackboard.api.Program;
import blackboard.api.Rules;

/** Rows that clients move from key to key, with no rule. */
public class Items implements Program {
  record Item(long key, long id, long step) {}

  @Override
  public void define(Rules rules) {
    rules.table(Item.class, rules.hashed(Long.class), Item::key);
  }
}
