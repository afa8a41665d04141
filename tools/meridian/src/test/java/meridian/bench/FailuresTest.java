package meridian.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.bench.BenchReport.Failure;
import org.junit.jupiter.api.Test;

class FailuresTest {
  @Test
  void tellsWhoFailedHowAndWhen() {
    int unconnected = NoReply.NOT_CONNECTED.status();
    var first = new Failures(0);
    first.add(4, 12.5, 503, "late".getBytes(UTF_8));
    first.add(4, 30.1, 503, "later".getBytes(UTF_8));
    var second = new Failures(1);
    second.add(4, -0.5, unconnected, "Too many open files".getBytes(UTF_8));
    first.addAll(second.list());

    assertThat(first.list())
        .containsExactly(
            new Failure(
                2,
                5,
                unconnected,
                1,
                -1,
                -1,
                "no reply: a new connection failed: Too many open files"),
            new Failure(1, 5, 503, 2, 12, 30, "late"));
  }
}
