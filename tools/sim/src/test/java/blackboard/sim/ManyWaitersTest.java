package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** More clients wait than their leaders have memory for. */
class ManyWaitersTest {
  private static final int WAITERS = 100;

  record Note(long id, String text) {}

  private static final Program STORE = rules -> rules.bag(Note.class, rules.ranged(16), Note::id);

  @Test
  void theNodeKeepsOnlySomeAndEachStillGetsItsMatchSoon() {
    var script = new Script(1, 16, STORE, 8 << 20);
    var reads = new ArrayList<CompletableFuture<Optional<Note>>>();
    for (int i = 0; i < WAITERS; i++) {
      var match = Match.of(Note.class).where(Note::id, note(i).id).where(Note::text, note(i).text);
      reads.add(script.space.read(match, Duration.ofMinutes(1)));
    }
    script.runFor(SECONDS);
    for (int i = WAITERS - 1; i >= WAITERS - 20; i--) {
      script.await(script.space.write(note(i)));
    }
    script.runFor(2 * SECONDS);
    assertThat(reads)
        .filteredOn(CompletableFuture::isDone)
        .map(CompletableFuture::join)
        .hasSize(20);
    assertThat(script.cluster.node(1).memory().freeSearchBytes()).isBetween(-50_000L, 0L);
  }

  private static Note note(int i) {
    return new Note(i % 16, i + "x".repeat(5000));
  }
}
