package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed call's reply holds its tuples, so it frees nothing and must not use the disk up. */
class KeysOnFullDiskTest {
  record Note(long id, long[] filling) {}

  private static final int NOTES = 20;
  private static final long FREE_BYTES = 2500 << 10;
  private static final Match<Note> ALL = Match.of(Note.class);

  private final Script script =
      new Script(3, 1, rules -> rules.bag(Note.class, rules.hashed(Long.class), Note::id));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastRoomIsKeptForTakesWithoutAKey(boolean atLeader) {
    SimNode full = storeNotes(atLeader);
    long first = script.await(script.space.once("first").take(ALL)).orElseThrow().id();
    full.disk.fill(700 << 10);
    script.runFor(SECONDS);

    assertRefused(script.space.once("second").take(ALL));
    assertThat(script.await(script.space.once("first").take(ALL))).map(Note::id).contains(first);
    assertThat(script.await(script.space.take(ALL))).isPresent();

    full.disk.makeRoom();
    script.runFor(SECONDS);
    assertThat(script.await(script.space.once("second").take(ALL))).isPresent();
    assertThat(script.readAll(Note.class)).hasSize(NOTES - 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repliesStopGrowingBeforeTheDiskIsUsedUpAndThenExpire(boolean atLeader) {
    SimNode full = storeNotes(atLeader);
    long capacityBytes = full.disk.usedBytes() + FREE_BYTES;
    full.disk.fill(FREE_BYTES);
    script.runFor(SECONDS);

    int granted = 0;
    CompletableFuture<List<Leased<Note>>> lease = lease(granted);
    while (script.await(lease.handle((_, failure) -> failure == null))) {
      script.await(script.space.renew(lease.resultNow().getFirst().lease(), Duration.ZERO));
      assertThat(capacityBytes - full.disk.usedBytes()).isGreaterThan(100_000);
      lease = lease(++granted);
    }
    assertRefused(lease);
    assertThat(granted).isGreaterThan(5);
    assertThat(script.await(script.space.take(ALL, NOTES - 1, Duration.ZERO))).hasSize(NOTES - 1);

    script.runFor(13 * 60 * SECONDS);
    assertThat(script.await(script.space.once("later").take(ALL))).isPresent();
  }

  /** Gives a node that holds them, and that cannot withdraw since another is down. */
  private SimNode storeNotes(boolean leads) {
    long[] filling = new long[2000];
    Arrays.fill(filling, Long.MIN_VALUE);
    for (int i = 0; i < NOTES; i++) script.await(script.space.write(new Note(i, filling)));
    SimNode leader = script.leader(script.partition(0));
    script.cluster.node((leader.id() + 1) % 3 + 1).kill();
    return leads ? leader : script.cluster.node(leader.id() % 3 + 1);
  }

  private void assertRefused(CompletableFuture<?> call) {
    BlackboardException refusal = Depot.failureOf(script, call);
    assertThat(refusal.reason()).isEqualTo(Reason.FULL);
    assertThat(refusal).hasMessageContaining("disk").hasMessageContaining("without a key");
  }

  private CompletableFuture<List<Leased<Note>>> lease(int number) {
    return script.space.once("k" + number).lease(ALL, 1, Duration.ofMinutes(1), Duration.ZERO);
  }
}
