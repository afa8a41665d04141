package blackboard.core.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.mesh.Handshake.Beat;
import blackboard.core.mesh.Handshake.Receipt;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryTest {
  private static final int BEAT_MILLIS = 50;
  private static final int PATIENCE_MILLIS = 250;
  private static final Beat BEAT = new Beat(1, BEAT_MILLIS, false, "", 0, 0, Vitals.UNKNOWN, false);

  private final Delivery delivery = new Delivery();

  @ParameterizedTest
  @CsvSource({"1, 10", "240, 1000", "320, 1000", "900, 1000", "600, 5"})
  void aFarOrSlowLinkComesBackFromAStall(int roundTripMillis, int bytesPerMilli) {
    sendLargeFrame(roundTripMillis, _ -> 0);
    assertThat(delivery.hasFailed()).isTrue();

    // TCP starts with ten packets, and doubles them at each round trip.
    IntUnaryOperator slowStart =
        millis -> 14_000 * ((1 << Math.min(millis / roundTripMillis, 10)) - 1);
    for (int tries = 0; tries < 7 && delivery.hasFailed(); tries++) {
      sendLargeFrame(
          roundTripMillis,
          millis -> Math.min(slowStart.applyAsInt(millis), millis * bytesPerMilli));
    }
    assertThat(delivery.hasFailed()).isFalse();
  }

  @Test
  void aLinkThatPassesNothingIsTriedAgainAsSoonEachTime() {
    for (int tries = 0; tries < 10; tries++) {
      assertThat(sendLargeFrame(1, _ -> 0)).isLessThan(1000);
      assertThat(delivery.hasFailed()).isTrue();
    }
  }

  /** Returns how long it takes until the frame is confirmed or its connection is given up. */
  private int sendLargeFrame(int roundTripMillis, IntUnaryOperator confirmedBytesAt) {
    delivery.beginConnection();
    delivery.frameSent();
    for (int millis = BEAT_MILLIS; millis < 60_000; millis += BEAT_MILLIS) {
      int bytes = confirmedBytesAt.applyAsInt(millis);
      boolean isWhole = bytes >= Delivery.PROOF_BYTES;
      var receipt = new Receipt(BEAT, isWhole ? 1 : 0, bytes, false);
      if (delivery.stalls(receipt, BEAT_MILLIS, roundTripMillis, PATIENCE_MILLIS) || isWhole) {
        return millis;
      }
    }
    throw new AssertionError("the frame got no verdict");
  }
}
