package blackboard.node;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** The launcher hides its output, so a failure would only make every command slower. */
  @Test
  void everyRehearsedCommandSucceeds() {
    assertThatNoException().isThrownBy(() -> CommandWarmup.main(new String[0]));
  }
}
