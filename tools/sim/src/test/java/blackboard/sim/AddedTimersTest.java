package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A timer that a deploy adds counts from the arrival of each tuple that is already stored. */
class AddedTimersTest {
  record Offer(long id) {}

  record Offers(boolean merged, boolean inRuns, int expirySeconds) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var offers = rules.bag(Offer.class, rules.hashed(Long.class), Offer::id);
      if (merged) {
        offers.merge((first, _) -> first);
      }
      if (expirySeconds > 0) {
        offers.expireAfter(Duration.ofSeconds(expirySeconds));
      }
    }
  }

  private Script script;
  private final TreeMap<Long, Long> writtenNanos = new TreeMap<>();

  /** In the longest case the marks of the first tuples have been thinned out. */
  @ParameterizedTest
  @CsvSource({"false, false, 20", "false, true, 20", "true, false, 20", "false, false, 200"})
  void eachTupleExpiresAtItsOwnTime(boolean merged, boolean inRuns, int seconds) {
    script = new Script(3, 1, new Offers(merged, inRuns, 0));
    for (long id = 0; id < 2 * seconds + 20; id++) {
      write(id);
      script.runFor(500 * MILLIS);
    }
    script.await(
        script.clients.upgradeJudged(script.spec.id(), new Offers(merged, inRuns, seconds)));
    script.runFor(SECONDS);
    for (int look = 0; look < 25; look++) {
      assertExpiredAfter(seconds * SECONDS, seconds * SECONDS / 50 + 1500 * MILLIS);
      script.runFor(700 * MILLIS);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void idleTimeCountsThoughAllNodesRestart(boolean merged) {
    script = new Script(3, 2, new Offers(merged, false, 0));
    write(0);
    script.runFor(60 * SECONDS);
    write(1);
    script.runFor(60 * SECONDS);
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    script.await(script.clients.upgradeJudged(script.spec.id(), new Offers(merged, false, 100)));
    script.finish();
    assertThat(script.readAll(Offer.class)).containsExactly(new Offer(1));
  }

  /** A simulated node's clock gains on the world's with each reading. */
  private long nanos() {
    return script.leader(script.partition(0)).process().nanos();
  }

  private void write(long id) {
    writtenNanos.put(id, nanos());
    script.await(script.space.write(new Offer(id)));
  }

  private void assertExpiredAfter(long waitNanos, long mostLateNanos) {
    long before = nanos();
    List<Long> left = script.readAll(Offer.class).stream().map(Offer::id).toList();
    long after = nanos();
    writtenNanos.forEach((id, written) -> {
      if (after < written + waitNanos) {
        assertThat(left)
            .as("it expired %d ms early", (written + waitNanos - after) / MILLIS)
            .contains(id);
      } else if (before > written + waitNanos + mostLateNanos) {
        assertThat(left).as("none expires late").doesNotContain(id);
      }
    });
  }
}
