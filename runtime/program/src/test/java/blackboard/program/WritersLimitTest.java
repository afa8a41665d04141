package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.api.Rules;
import org.junit.jupiter.api.Test;

class WritersLimitTest {
  sealed interface Own {
    record Reset() implements Own {}
  }

  sealed interface Global {
    record Reset() implements Global {}

    record Keep() implements Global {}
  }

  record Wish(long id, Own own, Global global) {}

  @OpenToWriters({Wish.class, Own.Reset.class, Global.Keep.class})
  static final class Wishes implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Wish.class, rules.hashed(Long.class), Wish::id);
    }
  }

  @Test
  void aListedCaseOpensNoNamesake() {
    WritersLimit limit = Schema.of(new Wishes(), null).writersLimit().orElseThrow();

    assertThat(limit.allowsWriteOf(new Wish(1, new Own.Reset(), new Global.Keep()))).isTrue();
    assertThat(limit.allowsWriteOf(new Wish(1, new Own.Reset(), new Global.Reset()))).isFalse();
  }
}
