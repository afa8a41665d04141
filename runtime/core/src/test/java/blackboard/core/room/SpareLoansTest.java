package blackboard.core.room;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.memory.Account;
import org.junit.jupiter.api.Test;

class SpareLoansTest {
  private static final long SECOND = 1_000_000_000;
  private static final long TOO_MUCH = 1 << 20;

  private final SpareLoans spare = new SpareLoans(new Account(TOO_MUCH));

  @Test
  void aLoanThatIsLargerThanAllGoesAloneAndIsNotPassed() {
    Runnable giveBack = spare.take(1000, 0);
    assertThat(spare.hasTurn(1, TOO_MUCH, 0)).isFalse();
    giveBack.run();
    assertThat(spare.hasTurn(0, 1000, 0)).isFalse();
    assertThat(spare.freeBytes(0)).isZero();
    assertThat(spare.hasTurn(1, TOO_MUCH, 0)).isTrue();
  }

  @Test
  void aStuckRoundAndALeaderThatLeftStopNoOtherForLong() {
    long freeBytes = spare.freeBytes(0);
    Runnable giveBack = spare.take(TOO_MUCH, 0);
    assertThat(spare.hasTurn(1, TOO_MUCH, 0)).isFalse();
    assertThat(spare.hasTurn(2, 1000, SECOND)).isFalse();
    assertThat(spare.hasTurn(2, 1000, 2 * SECOND)).isTrue();
    spare.leave(2);
    giveBack.run();
    assertThat(spare.freeBytes(2 * SECOND)).isEqualTo(freeBytes);
  }
}
