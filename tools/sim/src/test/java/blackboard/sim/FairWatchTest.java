package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Events;
import blackboard.client.Match;
import blackboard.client.transport.ReplyRoom;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch gives the events of every partition, however late that one's answers come. */
class FairWatchTest {
  private static final int PARTITIONS = 3;

  record Event(long partition, String text) {}

  record Feed() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Event.class, rules.ranged(PARTITIONS), Event::partition);
    }
  }

  private final Script script = new Script(3, PARTITIONS, new Feed());
  private String cursor = script.await(script.space.watch(Match.of(Event.class)));
  private int written;

  private void write(int count, int bytes) {
    String text = "x".repeat(bytes) + written++;
    script.await(
        script.space.write(LongStream.range(0, count).mapToObj(p -> new Event(p, text)).toList()));
  }

  private List<Event> poll(AsyncSpace space, int waitSeconds) {
    Events<Event> events =
        script.await(space.poll(cursor, Event.class, Duration.ofSeconds(waitSeconds)));
    cursor = events.cursor();
    script.runFor(200 * MILLIS);
    return events.tuples();
  }

  private void delayLast() {
    SimNode far = script.leader(script.partition(PARTITIONS - 1));
    assertThat(far).isNotSameAs(script.leader(script.partition(0)));
    script.world.network().delay(far.address(), 8 * MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aPollHasTheEventsOfAPartitionThatIsFurtherAway(int waitSeconds) {
    delayLast();
    for (int round = 0; round < 5; round++) {
      write(PARTITIONS, 1);
      script.runFor(50 * MILLIS);
      assertThat(poll(script.space, waitSeconds))
          .extracting(Event::partition)
          .containsExactly(0L, 1L, 2L);
    }
  }

  @Test
  void eventsThatEachFillAPageTakeTurns() {
    delayLast();
    Account memory = new Account(2 << 20);
    int fromLast = 0;
    for (int round = 0; round < 30; round++) {
      write(PARTITIONS, 70 << 10);
      try (Charge charge = memory.open(Use.REPLIES)) {
        List<Event> page = poll(script.space.charging(new ReplyRoom(memory, charge)), 5);
        assertThat(page).hasSize(1);
        if (page.getFirst().partition() == PARTITIONS - 1) fromLast++;
      }
    }
    assertThat(fromLast).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aSilentPartitionHoldsUpOnePollOnly(int waitSeconds) {
    String far = script.leader(script.partition(PARTITIONS - 1)).address();
    write(1, 1);
    script.world.network().cut(List.of(far), List.of(script.clients.process.address()));
    assertThat(poll(script.space, waitSeconds)).hasSize(1);
    write(1, 1);
    long began = script.world.timeline().nanos();
    assertThat(poll(script.space, waitSeconds)).hasSize(1);
    assertThat(script.world.timeline().nanos() - began).isLessThan(SECONDS / 2);
  }
}
