package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A client's own records have the program's names.
class RecordChecksTest {
  static final class Limits {
    private Limits() {}

    static void check(long count) {
      if (count > 10) throw new IllegalArgumentException("too many: " + count);
    }
  }

  static final class LowerLimits {
    private LowerLimits() {}

    static void check(long count) {
      if (count > 9) throw new IllegalArgumentException("too many: " + count);
    }
  }

  public static final class Shop implements Program {
    record Line(long count) {
      public Line {
        Limits.check(count);
      }
    }

    record Order(long id, List<Line> lines) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::id);
    }
  }

  interface Alike {
    record Line(long count) {
      public Line {
        Limits.check(count);
      }
    }

    record Order(long id, List<Line> lines) {}
  }

  interface Stricter {
    record Line(long count) {
      public Line {
        LowerLimits.check(count);
      }
    }

    record Order(long id, List<Line> lines) {}
  }

  @Test
  void onlyTheSameCodeCountsAsAlikeWhateverItsClassesAreCalled() {
    byte[] jar = ProgramJar.of(Shop.class);
    Class<?> deployed = Programs.load(jar, null).types().getFirst().recordClass();

    assertThat(RecordChecks.needsJar(deployed)).isTrue();
    assertThat(RecordChecks.areAlike(Shop.Order.class, deployed, Optional.of(jar))).isTrue();
    assertThat(RecordChecks.areAlike(Alike.Order.class, deployed, Optional.of(jar))).isTrue();
    assertThat(RecordChecks.areAlike(Stricter.Order.class, deployed, Optional.of(jar))).isFalse();
  }
}
