package blackboard.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import org.junit.jupiter.api.Test;

class AdviceTest {
  @Test
  void aChangeWhoseSpaceWasDroppedIsNotSaidToBeSafeToRepeat() {
    assertThat(NodeHttp.translate(new Unknown(Reason.UNAVAILABLE, "no leader")))
        .hasMessageContaining("repeat it with the same Idempotency-Key");
    assertThat(NodeHttp.translate(new Unknown(Reason.NOT_FOUND, "the space has been dropped")))
        .hasMessageContaining("knows no earlier key")
        .hasMessageNotContaining("Idempotency-Key");
  }
}
