import blackboard.api.Program;
import blackboard.api.Rules;

/** A key's links fold into one, which counts the places where a number did not follow the last. */
public class Chains implements Program {
  record Link(long id, long first, long last, long breaks) {}

  @Override
  public void define(Rules rules) {
    rules
        .bag(Link.class, rules.hashed(Long.class), Link::id)
        .merge((a, b) -> {
          long breaks = a.breaks() + b.breaks() + (a.last() + 1 == b.first() ? 0 : 1);
          return new Link(a.id(), a.first(), b.last(), breaks);
        });
  }
}
