package blackboard.sim;

import static blackboard.sim.PlantedBugsTest.replace;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.wire.FormatLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MassReleaseTest {
  private static final int JOBS = 80_000;

  record Job(long id) {}

  record Chore(long id) {}

  record Go(long id) {}

  record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      rules.rule("chore", rules.bag(Chore.class, ids, Chore::id)).fire((_, _) -> {});
      var go = rules.table(Go.class, ids, Go::id);
      rules
          .rule("work", rules.bag(Job.class, ids, _ -> 0L))
          .with(go.existing(_ -> 0L))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void noEntryReturnsAllOfThem() {
    int[] largest = {0};
    var script =
        new Script(
            1,
            1,
            new Jobs(),
            1L << 30,
            (_, machine) ->
                watchingEntries(
                    machine,
                    entry -> largest[0] = Math.max(largest[0], EntryHeader.plainLength(entry))));
    List<String> leases = leaseAll(script, 2 * JOBS);
    script.await(script.clients.pause(script.spec, "chore", true));
    script.runFor(SECONDS);
    script.await(script.space.write(new Chore(0)));
    script.runFor(SECONDS);
    script.await(script.space.renew(leases, Duration.ZERO));
    largest[0] = 0;
    script.await(script.clients.pause(script.spec, "chore", false));
    script.finish();
    assertThat(largest[0]).isLessThan(1 << 20);
  }

  private static Machine watchingEntries(Machine machine, Consumer<byte[]> watcher) {
    return replace(
        Machine.class,
        machine,
        "lead",
        lead -> {
          var real = (Leadership) lead[0];
          Leadership loud =
              replace(
                  Leadership.class,
                  real,
                  "propose",
                  entry -> watcher.andThen(real::propose).accept((byte[]) entry[0]));
          machine.lead(
              replace(
                  Leadership.class,
                  loud,
                  "proposeQuietly",
                  entry -> watcher.andThen(real::proposeQuietly).accept((byte[]) entry[0])));
        });
  }

  private static List<String> leaseAll(Script script, int jobs) {
    script.await(script.space.write(LongStream.range(0, jobs).mapToObj(Job::new).toList()));
    List<String> leases = new ArrayList<>();
    while (leases.size() < jobs) {
      var some = script.space.lease(Match.of(Job.class), 9000, Duration.ofHours(1), Duration.ZERO);
      leases.addAll(script.await(some).stream().map(Leased::lease).toList());
    }
    return leases;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextRunSeesEveryLeaseThatWasReleased(boolean isFinalized) {
    var script = new Script(1, 1, new Jobs(), isFinalized ? FormatLevel.NEWEST : FormatLevel.FLOOR);
    List<String> leases = leaseAll(script, JOBS);
    script.await(script.space.write(new Go(0)));
    script.finish();

    assertThat(script.await(script.space.renew(leases, Duration.ZERO))).isEmpty();

    assertThat(script.await(script.space.count(Match.of(Job.class)))).isZero();
  }
}
