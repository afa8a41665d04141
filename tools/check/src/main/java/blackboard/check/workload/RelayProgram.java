package blackboard.check.workload;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Tokens hop between counters, adding one to each. A token that has no hops left stays. */
public final class RelayProgram implements Program {
  static final int COUNTERS = 1024;

  /** A token, which lies at the counter that it visits next. */
  public record Token(long id, int left) {
    /** Half of all hops go to a few hot counters. */
    long key() {
      long mixed = ((id << 20) + left) * 0x9E3779B97F4A7C15L;
      return (mixed >>> 40) % (mixed < 0 ? 4 : COUNTERS);
    }
  }

  public record Counter(long key, long count) {}

  /** A row that only clients write. */
  public record Register(long key, long value) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var tokens = rules.bag(Token.class, keys, Token::key);
    var counters = rules.table(Counter.class, keys, Counter::key);
    rules.table(Register.class, keys, Register::key);
    rules
        .rule("hop", tokens)
        .when(token -> token.left() > 0)
        .with(counters.slot())
        .fire((token, counter, out) -> {
          long count = counter.exists() ? counter.get().count() : 0;
          counter.set(new Counter(token.key(), count + 1));
          out.emit(tokens, new Token(token.id(), token.left() - 1));
        });
  }
}
