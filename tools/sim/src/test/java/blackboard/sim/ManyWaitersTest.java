package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.context.ClientSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More clients wait than their leaders have memory for. */
class ManyWaitersTest {
  private static final int WAITERS = 100;

  record Note(long id, String text) {}

  @Test
  void theNodeKeepsOnlySomeAndEachStillGetsItsMatchSoon() {
    assertThat(freeSearchBytesAfterMatches(16)).isBetween(-50_000L, 0L);
  }

  @Test
  void fewPartitionsMeetTheirOwnBoundFirst() {
    assertThat(freeSearchBytesAfterMatches(4)).isPositive();
  }

  private static long freeSearchBytesAfterMatches(int partitions) {
    var script = new Script(1, partitions, store(partitions), 8 << 20);
    var reads = new ArrayList<CompletableFuture<Optional<Note>>>();
    for (int i = 0; i < WAITERS; i++) {
      Note note = note(i, partitions);
      var match = Match.of(Note.class).where(Note::id, note.id).where(Note::text, note.text);
      reads.add(script.space.read(match, Duration.ofMinutes(1)));
    }
    script.runFor(SECONDS);
    for (int i = WAITERS - 1; i >= WAITERS - 20; i--) {
      script.await(script.space.write(note(i, partitions)));
    }
    script.runFor(2 * SECONDS);
    assertThat(reads)
        .filteredOn(CompletableFuture::isDone)
        .map(CompletableFuture::join)
        .hasSize(20);
    return script.cluster.node(1).memory().freeSearchBytes();
  }

  /** Expected to fail: past its client's room, a read waits for a whole round of looks. */
  @Test
  void knownIssueTheLastOfHundredsOfReadsInRunsIsServedLate() {
    assertThat(isLastReadServedIn20Seconds(60)).isTrue();
    assertThat(isLastReadServedIn20Seconds(800)).isFalse();
  }

  private static boolean isLastReadServedIn20Seconds(int count) {
    Program inRuns =
        rules -> {
          rules.inRuns();
          store(16).define(rules);
        };
    var script = new Script(3, 16, inRuns);
    var client =
        new Client(
            script.clients.process,
            List.of(SimNode.addressOf(1)),
            script.world.dice().fork(),
            script.clients.process,
            script.cluster::load,
            new ClientSettings(50_000, 2000, 1 << 20, 200_000));
    AsyncSpace space = script.await(client.space("test"));
    var reads =
        IntStream.rangeClosed(1, count)
            .mapToObj(it -> Match.of(Note.class).where(Note::text, "note " + it))
            .map(match -> space.read(match, Duration.ofMinutes(2)))
            .toList();
    script.cluster.nodes().forEach(it -> script.world.network().delay(it.address(), 20 * MILLIS));
    script.runFor(2 * SECONDS);
    script.await(script.space.write(new Note(0, "note " + count)));
    return script.world.timeline().runUntil(reads.getLast()::isDone, 20 * SECONDS)
        && reads.getLast().join().isPresent();
  }

  private static Program store(int partitions) {
    return rules -> rules.bag(Note.class, rules.ranged(partitions), Note::id);
  }

  private static Note note(int i, int partitions) {
    return new Note(i % partitions, i + "x".repeat(5000));
  }
}
