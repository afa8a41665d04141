package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.deploy.Dropping;
import blackboard.core.health.Removal;
import blackboard.core.limits.Tuning;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica of the control group is lost, and a survivor founds it anew. */
class LostControlGroupTest {
  private Script script;
  private List<Integer> voters;
  private SpaceSpec spec;
  private AsyncSpace space;

  /** The space's one partition keeps a majority, or at least one replica, among the others. */
  private void start(long seed, int nodes) {
    script = new Script(seed, nodes, 1, new TreeSum(false), Tuning.DEFAULT);
    AcceptedLossTest.stopAuditing(script);
    voters = script.placement(Group.CONTROL).replicas();
    spec = script.spec;
    for (int i = 0; voters.containsAll(script.placement(new Group(spec.id(), 0)).replicas()); i++) {
      assertThat(i).isLessThan(10);
      SpaceSpec doomed = spec;
      spec = script.await(script.clients.create("s" + i, new TreeSum(false), 1, false));
      script.await(Dropping.of(script.clients.operator(), doomed.name(), false));
    }
    space = script.await(script.clients.operator().space(spec.name()));
    script.await(space.write(new Note(1, new long[1])));
    script.runFor(2 * SECONDS);
  }

  private void destroyVoters() {
    voters.forEach(id -> script.cluster.node(id).destroy());
    voters.forEach(script.cluster::markDrained);
  }

  private List<SimNode> others() {
    return script.cluster.nodes().stream().filter(it -> !voters.contains(it.id())).toList();
  }

  /** As the command does, which looks again until the nodes have left. */
  private void remove() {
    var removal = script.clients.change(new ControlRequest.Remove(1, voters, true));
    for (int look = 0; look < 10; look++) {
      var _ = AcceptedLossTest.tell(script, voters);
      script.runFor(3 * SECONDS);
    }
    script.await(removal);
  }

  private void assertWorksAsOne() {
    SpaceSpec next = script.await(script.clients.create("next", new TreeSum(false), 1, false));
    script.runFor(30 * SECONDS);
    assertThat(next.id()).isGreaterThan(spec.id() + 1000);
    assertThat(script.cluster.staying())
        .allMatch(it -> it.map().orElseThrow().space("next").isPresent());
    assertThat(script.health().problems()).isEmpty();
    assertThat(script.placement(Group.CONTROL).replicas())
        .hasSizeGreaterThanOrEqualTo(Math.min(3, script.cluster.staying().size()));
    assertThat(script.await(script.clients.insist(() -> space.readAll(Match.of(Note.class)))))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "2, 5", "3, 6", "4, 9", "5, 14"})
  void itsNodesAreRemoved(long seed, int nodes) {
    start(seed, nodes);
    destroyVoters();
    assertThat(Removal.plan(AcceptedLossTest.health(script), voters).risky())
        .contains(Group.CONTROL);
    remove();
    assertWorksAsOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 10, 30, 100, 300, 1000})
  void theFounderLosesPowerMeanwhile(int millis) {
    start(millis, 7);
    destroyVoters();
    Removal first = Removal.plan(AcceptedLossTest.health(script), voters);
    SimNode founder = script.cluster.node(first.waiting().getFirst().heir().orElseThrow().node());
    var _ = AcceptedLossTest.tell(script, voters);
    script.runFor(millis * MILLIS);
    founder.cutPower();
    founder.start();
    script.runFor(4 * SECONDS);
    remove();
    assertWorksAsOne();
  }

  @Test
  void nobodyFoundsItWhileAMemberIsSilent() {
    start(1, 7);
    destroyVoters();
    SimNode silent = others().getLast();
    silent.kill();
    Removal plan = Removal.plan(AcceptedLossTest.health(script), voters);
    assertThat(plan.waitingGroups()).doesNotContain(Group.CONTROL);
    assertThat(plan.obstacles().getFirst())
        .contains("the control group also waits for node " + silent.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void itsNodesReturnOnEmptyDisks(int nodes) {
    start(nodes, nodes);
    List<SimNode> emptied = voters.stream().map(script.cluster::node).toList();
    emptied.forEach(SimNode::cutPower);
    emptied.forEach(it -> it.disk.restore(Map.of()));
    emptied.forEach(SimNode::start);
    script.runFor(60 * SECONDS);
    assertThat(script.health().problems()).anyMatch(it -> it.contains("cluster accept-data-loss"));

    for (int look = 0; look < 10; look++) {
      EmptiedDisksTest.acceptLoss(script.cluster, script.clients);
      script.runFor(SECONDS);
    }
    assertWorksAsOne();
  }
}
