package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.core.health.Removal;
import blackboard.core.limits.Eras;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All machines lose power, node 3 never returns, and the operator vouches for the other disks. */
class NoDiskRestoredTest {
  private static final List<Integer> GONE = List.of(3);

  @ParameterizedTest
  @CsvSource({"7,1", "8,1", "8,3"})
  void theSurvivorsGoOnWithEveryWriteThoughOnlyOneHadIt(int level, int powerCuts) {
    Script script = writeWithoutFirst(new FormatLevel(level));
    for (int i = 0; i < powerCuts; i++) {
      rebootSurvivors(script);
    }
    assertThat(Removal.plan(script.health(), GONE).risky()).hasSize(5);

    removeWithoutRisk(script);
    assertThat(script.readAll(Note.class)).hasSize(4);
    assertThat(script.cluster.node(1).status().orElseThrow().replicas())
        .allMatch(it -> Eras.of(it.term()) == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWordDoesNotCoverADiskThatHasLostSomething(boolean isEmptied) {
    Script script = writeWithoutFirst(FormatLevel.NEWEST);
    SimNode second = script.cluster.node(2);
    second.kill();
    Map<String, byte[]> files = second.disk.copy();
    files.forEach((name, bytes) -> {
      if (name.startsWith("log-")) {
        bytes[2000] ^= 1;
      }
    });
    second.disk.restore(isEmptied ? Map.of() : files);

    for (int i = 0; i < 3; i++) {
      rebootSurvivors(script);
      assertThat(planTrusting(script).risky()).hasSize(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theWordCoversASpaceThatASurvivorHadNotHeardOf(int powerCuts) {
    Script script = new Script(3, 4, new TreeSum(false));
    script.runFor(SECONDS);
    script.cluster.node(1).cutPower();
    script.await(script.clients.create("later", new TreeSum(false), 3, false));
    var space = script.await(script.clients.operator().space("later"));
    script.await(space.write(new Note(7, new long[1])));
    script.cluster.node(3).destroy();
    for (int i = 0; i < powerCuts; i++) {
      rebootSurvivors(script);
    }

    removeWithoutRisk(script);
    assertThat(script.await(space.readAll(Match.of(Note.class)))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 1000})
  void theWordCoversASurvivorWhoseFirstStartWasCutShort(int millis) {
    Script script = writeWithoutFirst(FormatLevel.NEWEST);
    script.cluster.node(2).cutPower();
    script.cluster.node(1).start();
    script.runFor(millis * MILLIS);
    rebootSurvivors(script);

    removeWithoutRisk(script);
    assertThat(script.readAll(Note.class)).hasSize(4);
  }

  @Test
  void theWordCoversAVoterThatHasAbstained() {
    Script script = Script.withLog(1, new TreeSum(false), 256 << 20, 1 << 20);
    SimNode small = script.cluster.node(1);
    small.kill();
    script.runFor(35 * SECONDS);
    for (int key = 0; key < 200; key++) {
      script.await(script.space.write(new Note(key, script.world.dice().longs(7000).toArray())));
    }
    small.setHeapBytes(8 << 20);
    small.start();
    script.runFor(10 * SECONDS);
    script.cluster.node(2).cutPower();
    script.cluster.node(2).start();
    script.runFor(20 * SECONDS);
    script.cluster.node(3).destroy();
    small.kill();
    small.setHeapBytes(256 << 20);
    small.start();
    script.runFor(10 * SECONDS);
    assertThat(script.health().problems())
        .anyMatch(it -> it.contains("because node 1") && it.contains("--no-disk-restored"));

    removeWithoutRisk(script);
    assertThat(script.readAll(Note.class)).hasSize(200);
  }

  private static void removeWithoutRisk(Script script) {
    Removal removal = planTrusting(script);
    assertThat(removal.risky()).isEmpty();
    var word = removal.word(script.health(), GONE);
    removal.survivors().forEach(node -> ask(script, node, word));
  }

  private static Script writeWithoutFirst(FormatLevel level) {
    Script script = new Script(3, 4, new TreeSum(false), level);
    script.runFor(SECONDS);
    script.cluster.node(1).cutPower();
    script.await(script.space.write(script.onePerPartition()));
    script.cluster.node(3).destroy();
    return script;
  }

  private static void rebootSurvivors(Script script) {
    script.cluster.nodes().forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);
    script.runFor(20 * SECONDS);
  }

  private static Removal planTrusting(Script script) {
    Map<Integer, List<Group>> intact = new HashMap<>();
    for (int node : List.of(1, 2)) {
      intact.put(
          node, ((NodeReply.Intact) ask(script, node, new NodeRequest.GetIntact())).groups());
    }
    return Removal.plan(script.health(), GONE, intact);
  }

  private static NodeReply ask(Script script, int node, NodeRequest request) {
    return script.await(
        script.clients.operator().node(script.cluster.node(node).address(), request));
  }
}
