package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Since;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster writes only an earlier release's formats until its level is raised, and never goes
 * back.
 */
class LevelsTest {
  record Box(long id) {}

  @Since(8)
  record Novelty(int count) {}

  enum Mood {
    OLD,
    @Since(8)
    NEW
  }

  private static final Program STORE =
      rules -> rules.bag(Box.class, rules.hashed(Long.class), Box::id);

  @Test
  void aNewClusterStartsAtTheNewestLevel() {
    Script script = new Script(3, 1, STORE);
    script.await(script.space.write(new Box(1)));

    assertThat(script.clients.operator().level()).isEqualTo(FormatLevel.NEWEST);
    assertThat(checkpointFormat(script)).isEqualTo(8);
  }

  @Test
  void theLevelRisesOnceAndOutlastsRestarts() {
    Script script = new Script(3, 1, STORE, FormatLevel.FLOOR);
    script.await(script.space.write(new Box(1)));
    assertThat(script.clients.operator().level().number()).isEqualTo(7);
    assertThat(checkpointFormat(script)).isEqualTo(7);

    script.finalizeUpgrade();
    script.await(script.space.write(new Box(2)));
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    script.await(
        script.clients.change(raise(FormatLevel.FLOOR, script.cluster.map().orElseThrow())));

    assertThat(script.await(script.clients.operator().currentMap()).level())
        .isEqualTo(FormatLevel.NEWEST);
    assertThat(checkpointFormat(script)).isEqualTo(8);
    assertThat(script.await(script.space.readAll(Match.of(Box.class)))).hasSize(2);
  }

  @Test
  void itDoesNotRisePastANodeThatWasNotCheckedNorPastWhatTheNodesRead() {
    Script script = new Script(3, 1, STORE, FormatLevel.FLOOR);
    ClusterMap checked = script.cluster.map().orElseThrow();
    script.cluster.add();
    script.rest();
    ClusterMap now = script.cluster.map().orElseThrow();

    assertThatThrownBy(() ->
            script.await(script.clients.operator().control(raise(FormatLevel.NEWEST, checked))))
        .hasStackTraceContaining("a node has joined meanwhile");
    assertThatThrownBy(
            () -> script.await(script.clients.operator().control(raise(new FormatLevel(9), now))))
        .hasStackTraceContaining("cannot read level 9");
  }

  @Test
  void theLevelIsNotTakenForASpaceWithFiveReplicas() {
    Script script = new Script(5, 1, STORE);
    script.runFor(10 * SECONDS);

    assertThat(script.cluster.map().orElseThrow().control().replicas()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Novelty", "Mood.NEW", "row 99"})
  void aPlantedWriteWithoutAGateFailsTheSimulation(String what) {
    Consumer<Leadership> bug =
        switch (what) {
          case "Novelty" ->
              it -> it.propose(entry(0, Codec.of(Novelty.class).encode(new Novelty(1))));
          case "Mood.NEW" -> it -> it.propose(entry(0, Codec.of(Mood.class).encode(Mood.NEW)));
          default -> it -> it.propose(entry(99, Codec.of(Mood.class).encode(Mood.OLD)));
        };

    assertThatThrownBy(() -> new Script(STORE, FormatLevel.FLOOR, (_, it) -> planted(it, bug)))
        .hasMessageContainingAll(what, "was written before the upgrade was finalized");
  }

  private static Machine planted(Machine machine, Consumer<Leadership> bug) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "lead",
        lead -> {
          machine.lead((Leadership) lead[0]);
          bug.accept((Leadership) lead[0]);
        });
  }

  private static byte[] entry(long kindOfRow, byte[] value) {
    var out = new Output();
    var state = new Store();
    state.put(Trees.META, Trees.META_LEVEL, 0, 0, new byte[] {7});
    new EntryHeader(0, 0).write(state, out);
    new Delta(out).add(0, new Row(kindOfRow, 0, 9, value));
    return out.toArray();
  }

  private static ControlRequest.RaiseLevel raise(FormatLevel level, ClusterMap checked) {
    return new ControlRequest.RaiseLevel(level.number(), level, checked);
  }

  private static int checkpointFormat(Script script) {
    var group = script.partition(0);
    Machine leader = script.leader(group).replica(group).orElseThrow().machine();
    return leader.image().pieces().next()[0];
  }
}
