package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.core.channel.Message;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.core.progress.Signal;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror of a space at rest learns that it is fresh without an empty run. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FreshWithoutARunTest {
  private static final int KEYS = 4;
  private static final Duration LONG = Duration.ofSeconds(30);

  record Price(long key, long cents) {}

  record Shop(boolean inTiers) implements Program {
    @Override
    public void define(Rules rules) {
      if (!inTiers) rules.inRuns();
      var keys = inTiers ? rules.inTiers(1, 1).across(KEYS) : rules.ranged(KEYS);
      rules.table(Price.class, keys, Price::key);
    }
  }

  private final Script script;
  private final Mirror mirror;
  private boolean losesReports;

  FreshWithoutARunTest(boolean inTiers) {
    script = new Script(3, KEYS, new Shop(inTiers), 1L << 30, (_, it) -> losingReports(it));
    mirror =
        script.await(
            Mirror.open(script.space, 1 << 20, List.of(Price.class), script.clients.process));
    var _ = fresh();
  }

  private Machine losingReports(Machine machine) {
    if (!(machine instanceof Partition)) return machine;
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        call -> {
          var body = (byte[]) call[1];
          if (!losesReports
              || !(Codec.of(Message.Mail.class).decode(body).message()
                  instanceof Message.Progress(Signal.Answer _))) {
            machine.receive((Group) call[0], body);
          }
        });
  }

  private MirrorView fresh() {
    return script.await(mirror.fresh(LONG));
  }

  private void assertShown(Price price) {
    assertThat(script.await(fresh().load(Price.class, price.key))).containsExactly(price);
  }

  @Test
  void aSteadyFlowOfReadersMakesOnlyTheRunThatAWriteNeeds() {
    long before = fresh().version();
    List<CompletableFuture<MirrorView>> views = new ArrayList<>();
    for (int millis = 0; millis < 1000; millis++) {
      if (millis == 100) {
        var _ = script.space.write(new Price(1, 5));
      }
      views.add(mirror.fresh(LONG));
      script.runFor(MILLIS);
    }
    views.forEach(script::await);
    assertShown(new Price(1, 5));
    assertThat(fresh().version()).isEqualTo(before + 1);
  }

  @Test
  void aWriteOfWhichTheCoordinatorHasNotHeardIsShown() {
    for (long key = 0; key < KEYS; key++) {
      script.runFor(SECONDS);
      losesReports = true;
      script.await(script.space.write(new Price(key, 7)));
      script.runFor(50 * MILLIS);
      losesReports = false;
      assertShown(new Price(key, 7));
    }
  }

  @Test
  void aWriteIsShownWhicheverLeaderWasCutOffBeforeIt() {
    for (int partition = 0; partition < KEYS; partition++) {
      var _ = fresh();
      Runnable heal = script.isolate(script.leader(script.partition(partition)));
      script.await(script.space.write(new Price(partition, 9)));
      heal.run();
      assertShown(new Price(partition, 9));
    }
  }

  @Test
  void aTakenRowIsGone() {
    script.await(script.space.write(new Price(3, 1)));
    assertShown(new Price(3, 1));
    assertThat(script.await(script.space.take(Match.of(Price.class).at(3L), Duration.ZERO)))
        .isPresent();
    assertThat(script.await(fresh().load(Price.class, 3))).isEmpty();
  }
}
