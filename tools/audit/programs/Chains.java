import blackboard.api.Program;
import blackboard.api.Rules;

/** A key's links fold into one, which adds their numbers and counts those that did not rise. */
public class Chains implements Program {
  record Link(long id, long first, long last, long sum, long falls) {}

  @Override
  public void define(Rules rules) {
    rules
        .bag(Link.class, rules.hashed(Long.class), Link::id)
        .merge((a, b) -> {
          long falls = a.falls() + b.falls() + (a.last() < b.first() ? 0 : 1);
          return new Link(a.id(), a.first(), b.last(), a.sum() + b.sum(), falls);
        });
  }
}
