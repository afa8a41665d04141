package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.client.deploy.Dropping;
import blackboard.sim.GrowingProgram.Bump;
import blackboard.sim.GrowingProgram.Narrow;
import blackboard.sim.GrowingProgram.Wide;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that seeds found where two features meet, written out so that they do not need one. */
class MeetingFeaturesTest {
  private static final Match<Record> PARCELS = Match.of("Parcel");

  @Test
  void retriesThatWaitForALongRunDoNotShutOtherCallsOut() {
    Script script = new Script(3, 1, new Narrow(true));
    script.await(script.clients.pause(script.spec, "bump", true));
    script.await(script.space.write(new Bump(1, 1)));
    script.runFor(SECONDS);
    for (int i = 0; i < 1500; i++) {
      var _ = script.space.within(Duration.ofMillis(200)).unpark(Optional.empty(), false);
      script.runFor(SECONDS / 20);
    }

    var write = script.space.within(Duration.ofSeconds(5)).write(new Narrow.Parcel(1, 1));
    assertThat(failureOf(script, write)).isEmpty();
  }

  @Test
  void aTakeUnderARolledBackProgramLosesNoField() {
    Script script = new Script(3, 1, new Narrow(false));
    Wide.Parcel first = new Wide.Parcel(1, 1, 7);
    Wide.Parcel second = new Wide.Parcel(1, 2, 7);
    deploy(script, true);
    script.await(script.space.write(first, second, new Wide.Parcel(1, 3, 0)));
    assertThat(script.await(script.space.once("k").take(PARCELS))).contains(first);
    deploy(script, false);

    assertThat(script.await(script.space.take(PARCELS))).contains(new Narrow.Parcel(1, 3));
    assertThat(failureOf(script, script.space.take(PARCELS))).contains("rolled back");
    assertThat(script.await(script.space.once("k").take(PARCELS))).contains(first);

    deploy(script, true);
    assertThat(script.await(script.space.once("k").take(PARCELS))).contains(first);
    assertThat(script.await(script.space.take(PARCELS))).contains(second);
  }

  @Test
  void norDoesItsRepeatAtAClientThatNeverHeardOfTheField() {
    Script script = new Script(3, 1, new Narrow(false));
    var idle =
        script.await(new SimClients("idle", script.world, script.cluster).operator().space("test"));
    Wide.Parcel parcel = new Wide.Parcel(1, 1, 7);
    deploy(script, true);
    script.await(script.space.write(parcel));
    assertThat(script.await(script.space.once("k").take(PARCELS))).contains(parcel);
    deploy(script, false);

    assertThat(script.await(idle.once("k").take(PARCELS))).contains(parcel);
  }

  /** Which disk speed lets the old replica lead before the new map deletes it depends on timing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aDiskFromWhenTheClusterHadOneNodeDoesNotReviveADroppedSpace(int diskSlowdown) {
    Script script = new Script(1, 2, new Narrow(false));
    SimNode first = script.cluster.node(1);
    script.await(script.space.write(new Narrow.Parcel(1, 1)));
    Map<String, byte[]> copy = first.disk.copy();
    script.cluster.add();
    script.cluster.add();
    script.rest();
    script.await(Dropping.of(script.clients.operator(), "test", false));
    script.rest();

    first.cutPower();
    first.disk.restore(copy);
    first.slowDownDisk(diskSlowdown);
    first.start();
    script
        .world
        .timeline()
        .runUntil(() -> script.cluster.leader(script.partition(0)).isPresent(), 10 * SECONDS);
    assertThat(script.cluster.leader(script.partition(0))).isEmpty();
  }

  private static void deploy(Script script, boolean wide) {
    Program program = wide ? new Wide(false, false) : new Narrow(false);
    var spec = script.await(script.clients.upgradeJudged(script.spec.id(), program));
    script.await(script.clients.operator().awaitRevision(spec));
    script.await(script.clients.operator().space("test"));
  }

  private static String failureOf(Script script, CompletableFuture<?> call) {
    return script.await(call.handle((_, failure) -> failure == null ? "" : failure.toString()));
  }
}
