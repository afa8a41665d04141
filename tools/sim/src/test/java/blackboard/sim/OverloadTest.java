package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that make more than a node can hold. A node fails the test if it passes its budget. */
class OverloadTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final int IMAGE_BYTES = 10_000;

  record Job(long id) {}

  record Image(long id, byte[] pixels) {}

  record Enlarged(long id, byte[] pixels) {}

  record Cell(long id, int depth) {}

  record Count(long key, long value) {}

  /** Each small job leaves one large image. With {@code consumed}, two more rules work it off. */
  record Rendering(boolean consumed) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var images = rules.bag(Image.class, ids, Image::id);
      rules
          .rule("render", rules.bag(Job.class, ids, Job::id))
          .fire((job, out) -> out.emit(images, new Image(job.id + 1, new byte[IMAGE_BYTES])));
      if (consumed) {
        var enlarged = rules.bag(Enlarged.class, ids, Enlarged::id);
        var counts = rules.table(Count.class, ids, Count::key);
        rules
            .rule("enlarge", images)
            .after(Duration.ofMillis(300))
            .fire((it, out) ->
                out.emit(enlarged, new Enlarged(it.id % 7, new byte[2 * IMAGE_BYTES])));
        rules
            .rule("count", enlarged)
            .with(counts.slot())
            .fire((it, count, _) ->
                count.set(new Count(it.id, count.orElse(new Count(0, 0)).value + 1)));
      }
    }
  }

  /** Each cell splits until it is so deep, and is then counted. */
  record Splitting(int ways, int deepest) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var cells = rules.bag(Cell.class, ids, cell -> Math.floorMod(cell.id * 31, 61L));
      var counts = rules.table(Count.class, ids, Count::key);
      int width = ways;
      int last = deepest;
      rules
          .rule("split", cells)
          .with(counts.slot())
          .fire((cell, count, out) -> {
            if (cell.depth == last) {
              count.set(
                  new Count(
                      Math.floorMod(cell.id * 31, 61L), count.orElse(new Count(0, 0)).value + 1));
            }
            for (int i = 0; i < width && cell.depth < last; i++) {
              out.emit(cells, new Cell(cell.id * width + i, cell.depth + 1));
            }
          });
    }
  }

  /** Each job stores an image at a key that mostly lies on another partition. */
  record Filing() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var images = rules.table(Image.class, ids, Image::id);
      rules
          .rule("file", rules.bag(Job.class, ids, Job::id))
          .with(images.slot(job -> job.id + 1))
          .fire((job, image, _) -> image.set(new Image(job.id + 1, new byte[IMAGE_BYTES])));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void tasksWaitForRoomAndGoOnAsTheirResultsAreTaken(int nodes) {
    Script script = new Script(nodes, 6, new Rendering(false), HEAP_BYTES);
    int jobs = 500 * nodes;
    // The first part's tasks could fill the nodes before the last part of the write has come.
    script.await(script.clients.pause(script.spec, "render", true));
    script.runFor(SECONDS);
    script.await(script.space.write(jobs(jobs)));
    script.await(script.clients.pause(script.spec, "render", false));
    assertStalls(script, "rule render waits");

    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    for (int taken = 0; taken < jobs; ) {
      taken +=
          script.await(script.space.take(Match.of(Image.class), 1, Duration.ofSeconds(20))).size();
    }
    script.finish();
    assertThat(script.readAll(Image.class)).isEmpty();
  }

  @Test
  void tasksWithKeysOnOtherPartitionsWaitToo() {
    Script script = new Script(3, 4, new Filing(), HEAP_BYTES);
    script.await(script.space.write(jobs(1500)));
    assertStalls(script, "rule file waits");
  }

  @Test
  void aProducerSlowsToThePaceOfConsumersThatAlsoNeedRoom() {
    Script script = new Script(3, 4, new Rendering(true), HEAP_BYTES);
    script.await(script.space.write(jobs(2000)));
    script.finish();
    assertThat(counted(script)).isEqualTo(2000);
  }

  /** Breadth first, the last level alone would be several heaps. */
  @Test
  void aTreeOfTasksTooBroadForMemoryFinishes() {
    Script script = new Script(3, 4, new Splitting(2, 18), HEAP_BYTES);
    script.await(script.space.write(new Cell(1, 0)));
    script.finish();
    assertThat(counted(script)).isEqualTo(1 << 18);
  }

  @Test
  void wideTasksTakeTurnsWithTheirOutputs() {
    Script script = new Script(3, 4, new Splitting(600, 2), HEAP_BYTES);
    script.await(script.space.write(new Cell(1, 0)));
    script.finish();
    assertThat(counted(script)).isEqualTo(600 * 600);
  }

  @Test
  void aRunawayRuleLeavesRoomForAnotherSpaceAndCanBeDropped() {
    Script script = new Script(3, 4, new Splitting(2, Integer.MAX_VALUE), HEAP_BYTES);
    script.await(script.space.write(new Cell(1, 0)));
    assertStalls(script, "rule split waits");

    script.await(script.clients.create("other", new TreeSum(false), 2, false));
    AsyncSpace other = script.await(script.clients.operator().space("other"));
    script.await(other.write(new Note(1, new long[1000])));
    script.await(script.clients.change(new ControlRequest.DropSpace(1, script.spec.id())));
    script.runFor(5 * SECONDS);
    for (SimNode node : script.cluster.nodes()) {
      assertThat(node.memory().heldBytes(Use.TUPLES)).isBetween(8000L, 20_000L);
      assertThat(node.status().orElseThrow().problems()).isEmpty();
    }
  }

  /** Makes one follower small, and returns it once it has caught up. */
  private static SimNode shrinkAFollower(Script script, SimNode leader) {
    SimNode small =
        script.cluster.nodes().stream().filter(node -> node != leader).findFirst().orElseThrow();
    small.kill();
    small.setHeapBytes(HEAP_BYTES);
    small.start();
    script.rest();
    script.runFor(SECONDS);
    return small;
  }

  /** On the second seed, the leader can fill the small heap within a beat. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1000004})
  void aSlowFollowerWithASmallHeapWithdrawsIfItCanBeSpared(long seed) {
    Script script = Script.ofSeed(seed, new Rendering(false), 32 * HEAP_BYTES);
    SimNode small = shrinkAFollower(script, script.leader(script.partition(0)));
    small.slowDownWorkers(1000);
    script.await(script.space.write(jobs(2000)));
    script.runFor(40 * SECONDS);

    assertThat(small.isRunning()).isTrue();
    assertThat(script.world.coverage().of("node: withdrew")).isPositive();
  }

  @Test
  void aSlowFollowerWithASmallHeapIsNotOverrun() {
    Script script = new Script(3, 1, new Rendering(false), 32 * HEAP_BYTES);
    SimNode leader = script.leader(script.partition(0));
    SimNode small = shrinkAFollower(script, leader);
    // Otherwise the small node would withdraw once it is full.
    script.cluster.node(6 - leader.id() - small.id()).kill();
    small.slowDownWorkers(1000);
    script.await(script.space.write(jobs(2000)));
    script.runFor(20 * SECONDS);

    // Each entry that the follower gets through frees a little room, and is progress for a moment.
    int stillTimes = 0;
    for (int i = 0; i < 10; i++) {
      long before = leader.memory().heldBytes(Use.TUPLES);
      script.runFor(2 * SECONDS);
      if (leader.memory().heldBytes(Use.TUPLES) == before) {
        assertSaysItStalls(script, "node " + small.id() + " holds a replica");
        stillTimes++;
      }
    }
    assertThat(stillTimes).isPositive();
  }

  @Test
  void aWorkersOutputsMustFitUnlessTheyAreSmallerThanItsJob() {
    Script script = new Script(3, 1, new Rendering(false), HEAP_BYTES);
    script.await(script.space.write(jobs(1000)));
    assertStalls(script, "rule render waits");
    var image =
        script
            .await(script.space.lease(Match.of(Image.class), Duration.ofMinutes(1), Duration.ZERO))
            .orElseThrow();
    var larger =
        script.space.complete(image.lease(), List.of(new Image(1, new byte[2 * IMAGE_BYTES])));
    assertThatThrownBy(() -> script.await(larger)).hasMessageContaining("has no room");
    script.await(script.space.complete(image.lease(), List.of(new Image(1, new byte[1]))));
  }

  @Test
  void theSimulatorFailsANodeThatPassesItsBudget() {
    Script script = new Script(3, 1, new Rendering(false), HEAP_BYTES);
    script.leader(script.partition(0)).memory().open(Use.TUPLES).add(HEAP_BYTES);
    assertThatThrownBy(() -> script.await(script.space.write(jobs(1))))
        .hasMessageContaining("its budget is");
  }

  private static void assertStalls(Script script, String words) {
    script.runFor(20 * SECONDS);
    assertSaysItStalls(script, words);
  }

  private static void assertSaysItStalls(Script script, String words) {
    assertThat(script.cluster.nodes())
        .filteredOn(SimNode::isRunning)
        .flatMap(node -> node.status().orElseThrow().problems())
        .anyMatch(problem ->
            problem.startsWith("space test makes no progress") && problem.contains(words));
    assertThat(script.await(script.space.await(Duration.ofSeconds(1))).finished()).isFalse();
  }

  private static long counted(Script script) {
    return script.readAll(Count.class).stream().mapToLong(Count::value).sum();
  }

  private static List<Job> jobs(int count) {
    return LongStream.range(0, count).mapToObj(Job::new).toList();
  }
}
