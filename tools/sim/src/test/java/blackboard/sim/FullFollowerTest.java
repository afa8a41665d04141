package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullFollowerTest {
  private final Script script = new Script(3, 1, new TreeSum(false));
  private final SimNode follower =
      script.cluster.node(script.leader(script.partition(0)).id() % 3 + 1);

  @Test
  void itsLeaderRefusesWritesUntilItHasRoomOrIsGone() {
    fill();
    follower.setHeapFull(false);
    script.runFor(SECONDS);
    write(1);
    fill();
    follower.kill();
    script.runFor(2 * SECONDS);
    write(2);
    assertThat(script.readAll(Note.class)).map(Note::key).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void soItDoesWhenAnotherSpaceHasTakenTheFollowersAccount() {
    Runnable makeRoom = follower.crowd(0);
    script.runFor(SECONDS);
    assertThatThrownBy(() -> script.await(script.space.write(new Note(0, new long[1000]))))
        .rootCause()
        .hasMessageContaining(follower + " holds a replica, and its memory is full");
    makeRoom.run();
    script.runFor(SECONDS);
    write(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onceItIsDeadItsLastWordOnItsRoomHoldsNothingBack(boolean disk) {
    write(1);
    if (disk) {
      follower.disk.fill(700 << 10);
    } else {
      follower.crowd(0);
    }
    script.runFor(SECONDS);
    follower.kill();
    script.runFor(2 * SECONDS);
    AsyncSpace hasty = script.space.within(Duration.ofMillis(500));
    assertThat(script.await(hasty.once("take").take(Match.of(Note.class)))).isPresent();
    script.await(hasty.write(new Note(2, new long[1000])));
  }

  /** Its leader has yet to hear that it is full, and cannot commit without it. */
  @Test
  void tinyRowsThatWouldEndItWaitUntilItHasRoom() {
    SimNode leader = script.leader(script.partition(0));
    script.cluster.nodes().stream()
        .filter(it -> it.id() != leader.id() && it.id() != follower.id())
        .forEach(SimNode::kill);
    script.runFor(3 * SECONDS);
    write(0);
    Account memory = follower.memory();
    long mostBytes = memory.limitBytes() / 8 * 9;
    Runnable release = script.world.network().hold(leader.address(), follower.address());
    var burst =
        script.space.write(
            LongStream.rangeClosed(1, 1000).mapToObj(it -> new Note(it, new long[0])).toList());
    script.runFor(SECONDS / 10);
    long expectedBytes = mostBytes - memory.heldBytes(Use.TUPLES) - 20_000;
    memory.expectTuples(expectedBytes);
    release.run();
    script.runFor(2 * SECONDS);
    assertThat(memory.heldBytes(Use.TUPLES) + expectedBytes).isLessThan(mostBytes);

    memory.expectTuples(-expectedBytes);
    script.await(burst);
    assertThat(script.readAll(Note.class)).hasSize(1001);
  }

  private void fill() {
    follower.setHeapFull(true);
    script.runFor(SECONDS);
    assertThatThrownBy(() -> write(0))
        .rootCause()
        .hasMessageContaining(follower + " holds a replica, and its simulated heap is full");
  }

  private void write(long key) {
    script.await(
        script.space.within(Duration.ofSeconds(2)).write(List.of(new Note(key, new long[1]))));
  }
}
