package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.core.progress.Phase;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain reaches partitions 33 and up through partition 1, which then loses its majority. */
class DrainBelowLostParentTest {
  private static final int PARTITIONS = 40;
  private static final int FIRST_BELOW = 33;

  record Ping(long key) {}

  record Pong(long key) {}

  private record Echo(boolean isRevised) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(PARTITIONS);
      var pongs = rules.bag(Pong.class, keys, Pong::key);
      rules
          .rule(isRevised ? "answer" : "echo", rules.bag(Ping.class, keys, Ping::key))
          .fire((ping, out) -> out.emit(pongs, new Pong(ping.key)));
    }
  }

  /** What partition 1's children have heard from it. */
  private final List<Phase> passedDown = new ArrayList<>();

  /** If it has reported its children's drain, the space may enter the new revision without it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 20})
  void thoseBelowItGoOnWithTheirTasks(int laterMillis) {
    var script = new Script(9, PARTITIONS, new Echo(false), 1L << 30, this::overhear);
    script.finish();
    List<Integer> coordinators = script.placement(script.partition(0)).replicas();
    List<Integer> lost =
        script.placement(script.partition(1)).replicas().stream()
            .sorted(Comparator.comparing(coordinators::contains))
            .limit(2)
            .toList();
    List<Integer> sound =
        IntStream.range(0, PARTITIONS)
            .boxed()
            .filter(it -> !script.placement(script.partition(it)).replicas().containsAll(lost))
            .toList();
    assertThat(sound).contains(0).anyMatch(it -> it >= FIRST_BELOW);
    passedDown.clear();

    var _ = script.clients.upgradeJudged(script.spec.id(), new Echo(true));
    assertThat(
            script
                .world
                .timeline()
                .runUntil(() -> passedDown.stream().anyMatch(Phase::paused), 30 * SECONDS))
        .isTrue();
    script.runFor(laterMillis * Timeline.MILLIS);
    lost.forEach(node -> script.cluster.node(node).kill());
    script.runFor(10 * SECONDS);

    for (int key : sound) {
      script.await(script.space.write(new Ping(key)));
    }
    script.runFor(SECONDS);
    for (long key : sound) {
      assertThat(script.await(script.space.read(Match.of(Pong.class).at(key)))).isPresent();
    }
  }

  private Machine overhear(World world, Machine machine) {
    if (!(machine instanceof Partition)) {
      return machine;
    }
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        call -> {
          var from = (Group) call[0];
          var mail = Outgoing.MAIL.decode((byte[]) call[1]);
          if (from.partition() == 1) {
            passedDown.add(mail.phase());
          }
          machine.receive(from, (byte[]) call[1]);
        });
  }
}
