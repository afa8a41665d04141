import blackboard.api.Program;
import blackboard.api.Rules;

/** Tokens hop between partitions, counting as they go. One with negative hops fails at the end. */
public class Relay implements Program {
  static final long EDITION = 1;

  record Token(long seed, int hops) {
    long counter() {
      return seed % 4 == 0 ? 0 : seed % 61;
    }
  }

  record Counter(long id, long sum, long edition) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var tokens = rules.bag(Token.class, ids, Token::counter);
    var counters = rules.table(Counter.class, ids, Counter::id);

    rules.rule("hop", tokens).with(counters.slot()).fire((token, counter, out) -> {
      long before = counter.exists() ? counter.get().sum() : 0;
      counter.set(new Counter(token.counter(), before + token.seed(), EDITION));
      if (token.hops() != 0) {
        out.emit(tokens, new Token(token.seed() * 48271 % 2147483647, Math.abs(token.hops()) - 1));
      }
      if (token.hops() < 0) {
        throw new IllegalStateException("this task must leave no trace");
      }
    });
  }
}
