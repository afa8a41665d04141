package blackboard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A caller may have its own copy of a program's class.
class TypesTest {
  interface Older {
    enum Verdict {
      DENIED,
      ALLOWED
    }
  }

  interface Newer {
    enum Verdict {
      UNKNOWN,
      DENIED,
      ALLOWED
    }
  }

  @Test
  void aConstantIsCopiedByItsName() {
    assertThat(Types.convert(Newer.Verdict.DENIED, Older.Verdict.class, "the answer"))
        .isEqualTo(Older.Verdict.DENIED);
    assertThatThrownBy(
            () -> Types.convert(Newer.Verdict.UNKNOWN, Older.Verdict.class, "the answer"))
        .hasMessageContaining("UNKNOWN");
  }

  @Test
  void anArrayOfConstantsIsNotCopiedByTheirPlaces() {
    Newer.Verdict[] answer = {Newer.Verdict.DENIED};
    assertThatThrownBy(() -> Types.convert(answer, Older.Verdict[].class, "the answer"))
        .isInstanceOf(BlackboardException.Refused.class);
  }
}
