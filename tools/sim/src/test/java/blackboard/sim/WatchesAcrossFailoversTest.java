package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Events;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchesAcrossFailoversTest {
  record Event(long partition, long number) {}

  record Feed() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Event.class, rules.ranged(2), Event::partition);
    }
  }

  /** Under constant reads, writes get an entry of their own just before each cut. */
  @Test
  void aLeaderThatDiesBetweenTwoCutsLeavesNoGap() {
    Script script = new Script(3, 2, new Feed());
    String cursor = script.await(script.space.watch(Match.of(Event.class)));
    List<Event> written = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int step = 0; step < 20 + round; step++) {
        written.add(new Event(1, written.size()));
        writes.add(script.space.write(written.getLast()));
        var _ = script.space.freshVersion();
        script.runFor(3 * MILLIS);
      }
      SimNode leader = script.leader(script.partition(1));
      leader.kill();
      writes.forEach(script::await);
      leader.start();
      script.rest();
    }

    List<Event> watched = new ArrayList<>();
    Events<Event> events;
    do {
      events = script.await(script.space.poll(cursor, Event.class, Duration.ZERO));
      cursor = events.cursor();
    } while (watched.addAll(events.tuples()));
    assertThat(watched).hasSameSizeAs(written).doesNotHaveDuplicates();
  }
}
