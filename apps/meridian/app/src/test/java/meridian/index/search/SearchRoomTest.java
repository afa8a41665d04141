package meridian.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchRoomTest {
  private static final long MIB = 1 << 20;

  private final SearchRoom room = new SearchRoom(80 * MIB, Duration.ofMillis(20));

  private CompletableFuture<Void> takeElsewhere(long bytes, boolean mayWait) {
    return CompletableFuture.runAsync(
        () -> {
          try (var loan = room.lend(mayWait)) {
            loan.take(bytes);
          }
        },
        Thread::startVirtualThread);
  }

  @Test
  void pastTheSharedRoomOneSearchGoesOnAndOnlySmallOnesBesideIt() {
    try (var first = room.lend(true)) {
      first.take(8 * MIB);
      first.take(30 * MIB);
      takeElsewhere(MIB, false).join();
      assertThatThrownBy(takeElsewhere(3 * MIB, false)::join)
          .hasCauseInstanceOf(LongSearchException.class);
      assertThatThrownBy(takeElsewhere(3 * MIB, true)::join).hasMessageContaining("retry soon");
      assertThatThrownBy(() -> first.take(3 * MIB)).hasMessageContaining("-Xmx");
    }
    assertThat(takeElsewhere(10 * MIB, false).join()).isNull();
    assertThat(takeElsewhere(40 * MIB, true).join()).isNull();
  }
}
