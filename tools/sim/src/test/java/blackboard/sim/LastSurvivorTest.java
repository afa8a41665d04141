package blackboard.sim;

import static blackboard.sim.AcceptedLossTest.health;
import static blackboard.sim.AcceptedLossTest.remove;
import static blackboard.sim.AcceptedLossTest.unaudited;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.health.Health;
import blackboard.core.health.Health.GroupHealth;
import blackboard.core.health.Removal;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal ends even if what is left of a group is from before a move, or is empty. */
class LastSurvivorTest {
  enum Twist {
    /** One of the survivor's voters has left the cluster. */
    DRAINED,
    /** Both have, so its log knows neither of the removed nodes. */
    BOTH_DRAINED,
    /** The drained machine has joined again, under its id. */
    REJOINED,
    /** The command ends once it has told the groups. */
    INTERRUPTED
  }

  @ParameterizedTest
  @CsvSource({
    "DRAINED,false", "DRAINED,true", "BOTH_DRAINED,false", "BOTH_DRAINED,true",
    "REJOINED,false", "REJOINED,true", "INTERRUPTED,false", "INTERRUPTED,true"
  })
  void aSurvivorThatMissedAMoveGoesOnWithWhatItHas(Twist twist, boolean ofControl) {
    Script script = unaudited(6, 1, new TreeSum(false));
    script.await(script.space.write(new Note(0, new long[1])));
    script.runFor(2 * SECONDS);
    Group group = ofControl ? Group.CONTROL : script.partition(0);
    List<Integer> before = script.placement(group).replicas();
    SimNode survivor = script.cluster.node(before.getLast());
    survivor.kill();
    List<Integer> drained = before.subList(0, twist == Twist.BOTH_DRAINED ? 2 : 1);
    drained.forEach(id -> drain(script, id));
    if (twist == Twist.REJOINED) {
      SimNode again = script.cluster.node(drained.getFirst());
      again.kill();
      again.disk.restore(Map.of());
      again.comeBack();
      script.runFor(3 * SECONDS);
    }

    List<Integer> gone = new ArrayList<>(script.placement(group).replicas());
    assertThat(gone.remove(Integer.valueOf(survivor.id()))).isTrue();
    gone.forEach(id -> script.cluster.node(id).destroy());
    survivor.start();
    script.runFor(5 * SECONDS);
    assertThat(problem(script, group))
        .startsWith("no leader: waiting for " + Health.name(gone.stream().sorted().toList()));
    assertThat(Removal.plan(health(script), gone).risky()).contains(group);
    if (twist == Twist.INTERRUPTED) {
      gone.forEach(script.cluster::markDrained);
      AcceptedLossTest.tell(script, gone);
    } else {
      remove(script, gone);
    }

    script.runFor(60 * SECONDS);
    Health after = health(script);
    assertThat(after.problems()).isEmpty();
    assertThat(script.moves()).isEmpty();
    assertThat(after.map().members())
        .hasSize(twist == Twist.REJOINED ? 4 : 4 - drained.size())
        .allMatch(Member::up);
    script.await(script.space.write(new Note(1, new long[1])));
    assertThat(script.readAll(Note.class)).map(Note::key).containsExactlyInAnyOrder(0L, 1L);
  }

  static void drain(Script script, int id) {
    script.cluster.markDrained(id);
    script.await(script.clients.change(new ControlRequest.Drain(100 + id, List.of(id), true)));
    script.world.timeline().runUntil(script.cluster.node(id)::hasLeft, 20 * SECONDS);
    assertThat(script.cluster.node(id).hasLeft()).isTrue();
  }

  /** With many lost partitions, their moves must not use up the turns of the others. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60})
  void partitionsWhoseSurvivorIsEmptyAreLostAndHoldUpNoOthers(int partitions) {
    Script script = unaudited(5, partitions, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    List<Integer> control = script.placement(Group.CONTROL).replicas();
    List<Integer> holders =
        script.cluster.map().orElseThrow().spaces().getFirst().partitions().stream()
            .map(it -> it.replicas())
            .filter(it -> it.stream().filter(control::contains).count() == 1)
            .findFirst()
            .orElseThrow();
    List<Group> doomed =
        health(script).groups().stream()
            .filter(it -> holders.containsAll(it.voters()))
            .map(GroupHealth::group)
            .toList();
    holders.forEach(id -> script.cluster.node(id).kill());
    SimNode emptied = script.cluster.node(holders.getFirst());
    emptied.disk.restore(Map.of());
    emptied.start();
    script.runFor(10 * SECONDS);

    List<Integer> gone = holders.subList(1, 3);
    assertThat(Removal.lost(health(script), gone)).isEqualTo(doomed);
    assertThat(health(script).lost()).isEmpty();
    remove(script, gone);
    script.runFor(60 * SECONDS);

    Health after = health(script);
    assertThat(after.lost()).isEqualTo(doomed);
    assertThat(problem(script, doomed.getFirst())).startsWith("lost with every replica");
    assertThat(after.groups())
        .filteredOn(it -> !doomed.contains(it.group()))
        .allMatch(it -> it.placement().settled() && !it.placement().holds(gone.getFirst()))
        .allMatch(it -> it.voters().size() == 3 && !it.placement().holds(gone.getLast()));
  }

  private static String problem(Script script, Group group) {
    return health(script).groups().stream()
        .filter(it -> it.group().equals(group))
        .findFirst()
        .orElseThrow()
        .problem();
  }
}
