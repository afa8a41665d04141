package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.deploy.Deployer;
import blackboard.core.control.OperatorChanges;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The control group loses the entries of some deploys, and goes on from a node's map. */
class LostProgramsTest {
  record Ask(long id) {}

  record Answer(long id, int edition) {}

  record Edition(int letter) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var answers = rules.bag(Answer.class, ids, it -> it.id / 10);
      rules
          .rule("answer", rules.bag(Ask.class, ids, Ask::id))
          .fire((ask, out) -> out.emit(answers, new Answer(ask.id, letter)));
    }
  }

  private final Script script = AcceptedLossTest.unaudited(4, 1, new Edition('A'));

  /** Only the same edition is deployed without a hold, and so in one revision. */
  @ParameterizedTest
  @CsvSource({"'', false", "A, false", "BC, true", "BA, true"})
  void theHistorySaysIfTheProgramBeforeTheLastIsUnknown(String lost, boolean hasGap) {
    loseDeploys(lost, () -> {});
    assertThat(history().hasGapBeforeLast()).isEqualTo(hasGap);
    assertThat(history().lasting()).hasSize(hasGap ? 2 : 1);
    deploy('D');
    assertThat(history().hasGapBeforeLast()).isFalse();
  }

  @Test
  void theControlGroupGetsALostJarBackForALaterRollback() {
    loseDeploys("BC", () -> {});
    deploy('D');
    script.runFor(60 * SECONDS);
    var request = new ControlRequest.GetJar(history().lasting().get(1).program());
    assertThat(((ControlReply.Jar) ask(request)).bytes()).isEqualTo(jarOf('C'));
  }

  @Test
  void aSpaceWhoseJarNobodyHasIsMendedOnlyByThatJar() {
    script.await(script.space.write(new Ask(1)));
    script.finish();
    loseDeploys(
        "B",
        () ->
            script.cluster.nodes().stream()
                .filter(SimNode::isRunning)
                .forEach(it -> stopWithoutJar(it, 'B')));
    assertThatThrownBy(() -> deploy('C')).hasMessageContaining("deploy it again");
    // No stored tuple could be tried on its key functions.
    assertThatThrownBy(() -> deploy('A')).hasMessageContaining("deploy it again");

    script.await(script.clients.operator().awaitRevision(deploy('B')));
    script.await(script.space.write(new Ask(2)));
    script.finish();
    assertThat(script.readAll(Answer.class))
        .containsExactly(new Answer(1, 'A'), new Answer(2, 'B'));

    script.await(script.clients.operator().awaitRevision(deploy('A')));
    script.await(script.space.write(new Ask(3)));
    script.finish();
    assertThat(script.readAll(Answer.class)).contains(new Answer(3, 'A'));
  }

  private void stopWithoutJar(SimNode node, int letter) {
    node.kill();
    var files = new TreeMap<>(node.disk.copy());
    assertThat(files.keySet().removeIf(it -> it.endsWith(OperatorChanges.nameOf(jarOf(letter)))))
        .isTrue();
    node.disk.restore(files);
  }

  private void loseDeploys(String letters, Runnable beforeRemoval) {
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    script.cluster.node(voters.getLast()).kill();
    script.runFor(10 * SECONDS);
    letters.chars().forEach(this::deploy);
    script.runFor(2 * SECONDS);
    List<Integer> gone = voters.subList(0, 2);
    gone.forEach(id -> script.cluster.node(id).destroy());
    beforeRemoval.run();
    for (SimNode node : script.cluster.nodes()) {
      if (!gone.contains(node.id()) && !node.isRunning()) node.start();
    }
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, gone);
    script.runFor(10 * SECONDS);
  }

  private SpaceSpec deploy(int letter) {
    var operator = script.clients.operator();
    SpaceSpec old = script.await(operator.currentMap()).specs().getFirst();
    Schema next = Schema.of(new Edition(letter), Layout.decode(old.layout()));
    return script.await(Deployer.to(operator, old, jarOf(letter), next));
  }

  private byte[] jarOf(int letter) {
    return script.cluster.jarOf(new Edition(letter));
  }

  private ControlReply.History history() {
    return (ControlReply.History) ask(new ControlRequest.GetHistory(script.spec.id()));
  }

  private ControlReply ask(ControlRequest request) {
    return script.await(script.clients.operator().control(request));
  }
}
