package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.deploy.NodeRoom;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Request;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a space of many partitions must not pay for each of them. */
class ManyPartitionsTest {
  private static final int PARTITIONS = 100;

  /** The bytes that the nodes allocate stand for their work, and do not depend on the machine. */
  @Test
  void eachPartitionOfANewSpaceCostsAboutTheSameHoweverManyThereAre() {
    long few = bytesToCreate(PARTITIONS);
    assertThat(bytesToCreate(8 * PARTITIONS)).isLessThan(8 * few * 2);
  }

  private static long bytesToCreate(int partitions) {
    Script script = new Script(3, 1, new Walk(false, 0));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    script.await(script.clients.create("large", new Walk(false, 0), partitions, false));
    script.runFor(2 * Timeline.SECONDS);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void idlePartitionsAreNotToldOfStages() {
    int stages = 30;
    Script script = new Script(3, PARTITIONS, new Walk(true, stages));
    script.finish();

    long posts = postsToWalk(script, 1, Auditor.TREE_POSTS);

    assertThat(posts).isBetween(2L * stages, stages * (PARTITIONS / 2L));
  }

  @Test
  void chunksToAllPartitionsAreSharedAndAcknowledgedInPassing() {
    int walkers = 50_000;
    int steps = 5;
    Script script = new Script(3, PARTITIONS, new Walk(false, steps));

    long posts = postsToWalk(script, walkers, Auditor.CHANNEL_POSTS);

    assertThat(posts).isBetween((long) PARTITIONS, (long) walkers * steps);
  }

  @Test
  void aSpaceThatTakesSecondsToCloseAVersionCanStillBeRead() {
    Script script = new Script(3, 3, new Walk(false, 0));
    script.finish();
    long before = script.await(script.space.freshVersion()).version();
    script.cluster.nodes().forEach(node -> node.slowDownDisk(200));
    long began = script.world.timeline().nanos();

    assertThat(script.await(script.space.freshVersion()).version()).isGreaterThan(before);
    assertThat(script.world.timeline().nanos() - began).isGreaterThan(2 * Timeline.SECONDS);
  }

  @Test
  void anAwaitCostsEachPartitionAFewPostsAndNoEntry() {
    Script script = new Script(3, PARTITIONS, new Walk(false, 0));
    script.runFor(Timeline.SECONDS);
    long entries = entries(script);
    long posts = script.world.coverage().of(Auditor.TREE_POSTS);
    script.finish();
    script.runFor(Timeline.SECONDS);
    assertThat(entries(script)).isEqualTo(entries);
    // A question, an answer, and word that nobody waits any more.
    assertThat(script.world.coverage().of(Auditor.TREE_POSTS) - posts)
        .isEqualTo(3L * (PARTITIONS - 1));
  }

  @Test
  void theReportsThatEndedOneAwaitDoNotEndTheNext() {
    Script script = new Script(3, PARTITIONS, new Walk(false, 20));
    for (long key = 1; key <= 10; key++) {
      script.finish();
      script.await(script.space.write(List.of(new Walk.Walker(key, 0))));
      script.finish();
      assertThat(script.readAll(Walk.Walker.class)).isEmpty();
    }
  }

  @Test
  void aQuietLeaderThatMayBeDeposedDoesNotEndAnAwait() {
    assertThat(finishesWithALeaderInDoubt((_, machine) -> machine)).isFalse();
    assertThat(finishesWithALeaderInDoubt(ManyPartitionsTest::neverConfirmed)).isTrue();
  }

  private static Machine neverConfirmed(World world, Machine machine) {
    return PlantedBugsTest.leading(machine, "whenConfirmed", job -> ((Runnable) job[0]).run());
  }

  private static boolean finishesWithALeaderInDoubt(BiFunction<World, Machine, Machine> tamper) {
    Script script = new Script(5, 5, new Walk(false, 0), Limits.forHeap(1L << 30), tamper);
    script.finish();
    SimNode root = script.leader(script.partition(0));
    Group group =
        IntStream.range(1, 5)
            .mapToObj(script::partition)
            .filter(it -> !script.placement(it).holds(root.id()))
            .findFirst()
            .orElseThrow();
    SimNode leader = script.leader(group);
    List<String> followers =
        script.placement(group).replicas().stream()
            .filter(id -> id != leader.id())
            .map(id -> script.cluster.node(id).address())
            .toList();
    // It still hears the question and can answer it, but cannot know that it leads.
    script.world.network().cut(followers, List.of(leader.address()));
    return script.await(script.space.await(Duration.ofMillis(300))).finished();
  }

  @Test
  void aScanThatTakesMinutesOutlastsManyNewerVersions() {
    Script script =
        new Script(
            3, 20, new Walk(false, 0), Limits.forHeap(1L << 30), ManyPartitionsTest::slowToScan);
    var tuples = LongStream.range(0, 100).mapToObj(Walk.Arrived::new).toList();
    script.await(script.space.write(tuples));
    long began = script.world.timeline().nanos();
    var scan = script.space.readAll(Match.of(Walk.Arrived.class));
    while (!scan.isDone()) {
      script.runFor(2 * Timeline.SECONDS);
      script.await(script.space.freshVersion());
    }
    assertThat(scan.join()).hasSameElementsAs(tuples);
    assertThat(script.world.timeline().nanos() - began).isGreaterThan(100 * Timeline.SECONDS);
  }

  @Test
  void theyTakeTheirRoomFromTuplesAndAreRefusedWithoutIt() {
    Script script = new Script(3, 400, new Walk(false, 0), 32L << 20);
    for (SimNode node : script.cluster.nodes()) {
      assertThat(node.memory().heldBytes(Use.TUPLES)).isBetween(1L << 20, 8L << 20);
    }
    Client client = script.clients.operator();
    script.await(NodeRoom.forPartitions(client, 400, 3));
    assertThat(Depot.failureOf(script, NodeRoom.forPartitions(client, 800, 3)))
        .hasMessageContainingAll("800 partitions would take", "ask for fewer");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 200})
  void asManySpacesAsAreLetInLeaveRoomForWrites(int partitions) {
    Script script = new Script(3, 3, new FullSpaceTest.Jobs(false, false), 8L << 20);
    Client client = script.clients.operator();
    byte[] jar = script.cluster.jarOf(new FullSpaceTest.Jobs(false, false));
    int spaces = 0;
    while (script.await(
        NodeRoom.forPartitions(client, partitions, 3).handle((_, failure) -> failure == null))) {
      assertThat(++spaces).isLessThan(40);
      script.await(
          script.clients.change(
              new ControlRequest.CreateSpace(
                  1000 + spaces,
                  "s" + spaces,
                  partitions,
                  false,
                  0,
                  jar,
                  script.spec.layout(),
                  List.of(),
                  3)));
      script.runFor(Timeline.SECONDS);
    }
    assertThat(spaces).isPositive();
    script.runFor(5 * Timeline.SECONDS);
    script.await(script.space.write(List.of(new FullSpaceTest.Job(1))));
    for (SimNode node : script.cluster.nodes()) {
      assertThat(node.memory().freeTupleBytes()).isGreaterThan(node.memory().limitBytes() / 16);
    }
  }

  private static Machine slowToScan(World world, Machine machine) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "read",
        call -> {
          byte[] body = (byte[]) call[1];
          boolean slow = Codec.of(Request.class).decode(body) instanceof Request.Scan;
          world
              .timeline()
              .after(slow ? 30 * Timeline.SECONDS : 0, () -> machine.read((Caller) call[0], body));
        });
  }

  private static long entries(Script script) {
    return script.cluster.nodes().stream()
        .flatMap(node -> node.status().orElseThrow().replicas().stream())
        .mapToLong(NodeStatus.Replica::lastIndex)
        .sum();
  }

  static long postsToWalk(Script script, int count, String kind) {
    List<Walk.Walker> walkers =
        LongStream.range(0, count).mapToObj(key -> new Walk.Walker(key, 0)).toList();
    long before = script.world.coverage().of(kind);
    script.await(script.space.write(walkers));
    script.finish();
    long posts = script.world.coverage().of(kind) - before;
    assertThat(script.readAll(Walk.Arrived.class)).hasSize(count);
    return posts;
  }
}
