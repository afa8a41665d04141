package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Bag;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.process.Shelf.Box;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EmbeddedTest {
  @TempDir Path folder;

  @Test
  void eachDeploymentIsAFreshSpaceAndClosingEndsTheNodesThreads() {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    Set<Thread> started;
    try (Embedded embedded = Embedded.start()) {
      Space first = embedded.deploy(new Shelf());
      first.write(Shelf.boxes(0, 10));
      assertThat(embedded.deploy(new Shelf()).count(Match.of(Box.class))).isZero();
      assertThat(first.count(Match.of(Box.class))).isEqualTo(10);
      started = new HashSet<>(Thread.getAllStackTraces().keySet());
    }
    started.removeAll(before);
    assertThat(started)
        .filteredOn(thread -> thread.getName().matches("loop|(worker|reader|syncer)-\\d+"))
        .isNotEmpty()
        .noneMatch(Thread::isAlive);
  }

  @Test
  void aKeptFolderCarriesOnAndServesOneNodeAtATime() {
    fill();
    try (Embedded again = Embedded.start(folder)) {
      assertThatThrownBy(() -> Embedded.start(folder))
          .hasMessageContaining("another node is using");
      assertThat(again.client().space("shelf", new Shelf()).count(Match.of(Box.class)))
          .isEqualTo(10);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLoneNodeRefusesToHideALossAndLeavesTheFolderAsItIs() throws IOException {
    fill();
    Path log = DamageTest.files(folder, "log-").getLast();
    long offset = Math.min(Files.size(log), 10L * Shelf.BOX_BYTES) / 2;
    DamageTest.flip(log, offset);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> Embedded.start(folder)).hasMessageContaining("has lost data");
    }
    DamageTest.flip(log, offset);
    try (Embedded mended = Embedded.start(folder)) {
      assertThat(mended.client().space("shelf", new Shelf()).count(Match.of(Box.class)))
          .isEqualTo(10);
    }
  }

  record Offer(long id, long minutes) {}

  record Lapsed(long id) {}

  static class Lapsing implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var lapsed = rules.bag(Lapsed.class, ids, Lapsed::id);
      rules
          .rule("lapse", rules.bag(Offer.class, ids, Offer::id))
          .after(offer -> Duration.ofMinutes(offer.minutes()))
          .fire((offer, out) -> out.emit(lapsed, new Lapsed(offer.id())));
    }
  }

  static final class LapsingInRuns extends Lapsing {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  @Test
  void eachTriggerWaitsItsOwnTimeOnAClockThatTheTestAdvances() {
    try (Embedded embedded = Embedded.start()) {
      var spaces = List.of(embedded.deploy(new Lapsing()), embedded.deploy(new LapsingInRuns()));
      for (Space space : spaces) {
        space.write(LongStream.range(0, 8).mapToObj(id -> new Offer(id, 30 * id - 30)).toList());
        space.write(new Offer(99, 6_000_000));
      }
      for (int due = 2; due <= 8; due++) {
        embedded.advance(Duration.ofMinutes(due == 2 ? 15 : 30));
        for (Space space : spaces) {
          assertThat(space.count(Match.of(Lapsed.class))).isEqualTo(due);
        }
      }
      Space space = spaces.getFirst();
      assertThat(space.parked(1).tasks().getFirst().error()).contains("3650 days at most");

      var first = Match.of(Lapsed.class).where(Lapsed::id, 0L);
      assertThat(space.lease(first, Duration.ofMinutes(5), Duration.ZERO)).isPresent();
      assertThat(space.take(first)).isEmpty();
      embedded.advance(Duration.ofDays(400));
      assertThat(space.take(first)).isPresent();
    }
  }

  /** Rings again so many times, each after the same wait. */
  record Alarm(long key, long seconds, int repeats) {}

  record Rung(long id, String keys) {}

  static class Ringing implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(4);
      var alarms = rules.bag(Alarm.class, ids, Alarm::key);
      rules
          .rule("ring", alarms)
          .after(alarm -> Duration.ofSeconds(alarm.seconds))
          .with(rules.table(Rung.class, ids, Rung::id).slot(_ -> 0L))
          .fire((alarm, rung, out) -> {
            rung.set(new Rung(0, rung.orElse(new Rung(0, "")).keys + alarm.key));
            if (alarm.repeats > 0) {
              out.emit(alarms, new Alarm(alarm.key, alarm.seconds, alarm.repeats - 1));
            }
          });
    }
  }

  static final class RingingInRuns extends Ringing {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  @Test
  void oneAdvanceFiresTheTimersOfAllPartitionsAsRealTimeWould() {
    try (Embedded embedded = Embedded.start()) {
      var spaces = List.of(embedded.deploy(new Ringing()), embedded.deploy(new RingingInRuns()));
      for (Space space : spaces) {
        space.write(
            new Alarm(0, 7000, 0),
            new Alarm(1, 2000, 9),
            new Alarm(2, 5000, 0),
            new Alarm(3, 1000, 0));
      }
      embedded.advance(Duration.ofMinutes(150));
      for (Space space : spaces) {
        assertThat(space.readAll(Match.of(Rung.class))).containsExactly(new Rung(0, "3112101"));
      }
    }
  }

  @SuppressWarnings({
    "UnusedVariable",
    "UnnecessaryLambda"
  }) // Only their comparison reads its fields.
  static final class Priced implements Program {
    private final Pattern shops;
    private final List<long[]> cents;
    private final LongUnaryOperator rounding = amount -> amount / 10;
    private Bag<Long, Offer> offers;

    Priced() {
      this("[a-z]+", 500);
    }

    Priced(String shops, long cents) {
      this.shops = Pattern.compile(shops);
      this.cents = List.of(new long[] {cents});
    }

    @Override
    public void define(Rules rules) {
      offers = rules.bag(Offer.class, rules.hashed(Long.class), Offer::id);
    }
  }

  @Test
  void anInstanceThatNoNodeWouldRunIsRefused() {
    try (Embedded embedded = Embedded.start()) {
      var usual = new Priced();
      embedded.deploy(usual);
      embedded.deploy(usual);
      assertThatThrownBy(() -> embedded.deploy(new Priced("[a-z]+", 7)))
          .hasMessageContaining("differs from that in 'cents'");
      assertThatThrownBy(() -> embedded.deploy(new Priced(".*", 500)))
          .hasMessageContaining("differs from that in 'shops'");
    }
  }

  private void fill() {
    try (Embedded embedded = Embedded.start(folder)) {
      embedded.deploy("shelf", new Shelf(), Deployment.withPartitions(2)).write(Shelf.boxes(0, 10));
    }
  }
}
