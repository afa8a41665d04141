package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.sim.TieredSpaceTest.GrandTotal;
import blackboard.sim.TieredSpaceTest.Sale;
import blackboard.sim.TieredSpaceTest.Shops;
import blackboard.sim.TieredSpaceTest.Stocktaking;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 0's leader has been replaced unawares, and gets some of its successor's mail. */
class DeposedCoordinatorTest {
  private record Post(Machine to, Group from, byte[] body) {}

  private final List<Post> posts = new ArrayList<>();
  private final Script script = new Script(3, 4, new Shops(), 1L << 30, (_, it) -> overhear(it));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itsNodeOutlivesTheReportsOfOneTier(int partition) {
    mislead(all -> all.stream().filter(post -> post.from.partition() == partition).toList());
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itsNodeOutlivesAnyFewInAnyOrder(long seed) {
    mislead(all -> {
      Collections.shuffle(all, new Dice(seed));
      return all.subList(0, 8);
    });
  }

  private void mislead(UnaryOperator<List<Post>> choice) {
    sell();
    script.finish();
    Machine deposed = coordinator();
    script.runFor(SECONDS);
    SimNode node = script.leader(script.partition(0));
    node.process().pause();
    posts.clear();
    sell();
    var _ = script.deploy(new Shops());
    sell();
    script.await(script.space.write(new Stocktaking(0)));
    sell();
    script.finish();
    Machine successor = coordinator();
    assertThat(successor).isNotSameAs(deposed);
    posts.removeIf(post -> !post.to.equals(successor));

    for (Post post : choice.apply(new ArrayList<>(posts))) {
      deposed.receive(post.from, post.body);
      long _ = deposed.step();
      long _ = deposed.step();
    }
    node.process().resume();

    sell();
    assertThat(script.readAll(GrandTotal.class)).containsExactly(new GrandTotal(0, 5));
    script.rest();
    script.cluster.checkReplicasAgree();
  }

  /** In a space at rest, the last tier answers an await, and writes to nobody else. */
  private Machine coordinator() {
    return posts.stream().filter(post -> post.from.partition() == 3).toList().getLast().to;
  }

  private void sell() {
    script.await(script.space.write(new Sale(1, 1)));
    script.finish();
    script.runFor(SECONDS);
  }

  private Machine overhear(Machine machine) {
    if (!(machine instanceof Partition)) return machine;
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        call -> {
          var post = new Post(machine, (Group) call[0], (byte[]) call[1]);
          posts.add(post);
          machine.receive(post.from, post.body);
        });
  }
}
