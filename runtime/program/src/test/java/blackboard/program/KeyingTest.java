package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import org.junit.jupiter.api.Test;

class KeyingTest {
  private final Keying<String> names = new Keying<>(String.class, 0, PartitionTable.ONE_TIER, 0);
  private final Key right = names.key("ann");
  private int overflows;
  private int wrong;

  /** Goes to the end of the stack, and tries at each depth on the way back. */
  @SuppressWarnings("InfiniteRecursion") // It is meant to overflow.
  private void keyAtEveryDepth() {
    try {
      keyAtEveryDepth();
    } catch (StackOverflowError _) {
      // This is the end.
    }
    try {
      wrong += names.key("ann").high() == right.high() ? 0 : 1;
    } catch (StackOverflowError _) {
      overflows++;
    }
  }

  @Test
  void aStackThatOverflowsInOneKeyDoesNotSpoilTheNext() {
    keyAtEveryDepth();
    assertThat(overflows).isPositive();
    assertThat(wrong).isZero();
  }
}
