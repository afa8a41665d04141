package blackboard.core.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NoticesTest {
  private final TreeMap<Integer, Runnable> timers = new TreeMap<>();
  private final Notices notices = new Notices(timers::put, () -> {});

  @Test
  void quietEntriesAloneAreAnnouncedLate() {
    notices.quiet(5);
    notices.quiet(6);
    notices.owe(4, 6);
    assertThat(timers).containsOnlyKeys(50);
    assertThat(notices.areDue()).isFalse();
    timers.firstEntry().getValue().run();
    assertThat(notices.areDue()).isTrue();
  }

  @Test
  void anyOtherEntryAmongThemIsAnnouncedAtOnce() {
    notices.quiet(5);
    notices.owe(4, 5);
    notices.quiet(7);
    notices.owe(4, 7);
    assertThat(timers).containsOnlyKeys(1, 50);
  }

  @Test
  void soIsOneThatFollowsThem() {
    notices.quiet(5);
    notices.owe(4, 6);
    assertThat(timers).containsOnlyKeys(1);
  }
}
