package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.machine.Image;
import blackboard.core.machine.Machine;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.memory.Use;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCheckpointTest {
  private static final int ROWS = 200;
  private static final int ROW_WORDS = 4096;
  private static final int WRITERS = 8;
  private static final long ROOM_BYTES = 1 << 20;

  private List<SimNode> crowded = List.of();
  private boolean isSlow;
  private int openImages;
  private long mostReplacedBytes;
  private long slowestWriteNanos;

  private final Script script =
      new Script(3, 1, new TreeSum(false), 64 << 20, (_, it) -> watched(it));
  private final SimNode leader = script.leader(script.partition(0));
  private final List<SimNode> followers =
      script.cluster.nodes().stream().filter(node -> !node.equals(leader)).toList();

  @Test
  void aFollowerReplacesNoMoreOfACheckpointsStateThanItHasRoomFor() {
    stallFollowers();
    assertThat(mostReplacedBytes).isBetween(ROOM_BYTES / 2, 2 * ROOM_BYTES);

    isSlow = false;
    script.rest();
    script.cluster.checkReplicasAgree();
  }

  @Test
  void aFollowerThatComesToLeadDoesNotWaitForItsCheckpoint() {
    stallFollowers();
    leader.kill();
    script.runFor(SECONDS);
    assertThat(script.cluster.leader(script.partition(0))).isPresent();
  }

  @Test
  void aLeaderWaitsForACheckpointThatItHasNoRoomToGoOnBeside() {
    fillAndCrowd(List.of(leader));
    isSlow = true;
    var writes = write(2).thenCompose(_ -> write(3)).thenCompose(_ -> write(4));
    script.runFor(10 * SECONDS);
    assertThat(writes).isNotDone();
    assertThat(mostReplacedBytes).isBetween(ROOM_BYTES / 2, 2 * ROOM_BYTES);

    isSlow = false;
    script.await(writes);
    script.rest();
    script.cluster.checkReplicasAgree();
    // The last writes may have made another checkpoint due, which holds old rows of its own.
    assertThat(script.world.timeline().runUntil(() -> openImages == 0, SECONDS)).isTrue();
    script.runFor(10 * MILLIS);
    assertThat(leader.memory().heldBytes(Use.VERSIONS)).isLessThan(ROOM_BYTES / 8);
  }

  /** A copy takes longer than it takes the writes to replace all that there is room for. */
  @Test
  void aFollowerGetsItsCopyFromABusyLeaderThatHasNoRoomBesideIt() {
    rewriteUntilCopied(missWrites());
  }

  /** The copy takes several seconds, and the other two are a sound majority meanwhile. */
  @Test
  void aLeaderDoesNotWaitForACopyOverASlowLink() {
    SimNode returning = missWrites();
    script.world.network().throttle(leader.address(), returning.address(), 1_500_000);
    rewriteUntilCopied(returning);
    assertThat(slowestWriteNanos).isLessThan(SECONDS);
  }

  /** Expected to fail: a replica that only lags is not moved, though a node is free to take it. */
  @Test
  void knownIssueAReplicaBehindALinkThatIsSlowerThanTheWritesStaysBehind() {
    assertThat(copiesAfterTwoMinutesOfWrites(1_000_000)).isEqualTo(3);
    assertThat(copiesAfterTwoMinutesOfWrites(20_000)).isEqualTo(2);
  }

  /** The writes are about 80 kB a second. A copy counts if it has nine tenths of them. */
  private static long copiesAfterTwoMinutesOfWrites(long bytesPerSecond) {
    var four = new Script(4, 1, new TreeSum(false));
    int first = four.leader(four.partition(0)).id();
    List<Integer> replicas = four.placement(four.partition(0)).replicas();
    String slow = SimNode.addressOf(replicas.get((replicas.indexOf(first) + 1) % 3));
    List<SimNode> nodes = four.cluster.nodes();
    nodes.forEach(it -> four.world.network().throttle(it.address(), slow, bytesPerSecond));
    int writes = 1200;
    for (int key = 0; key < writes; key++) {
      four.await(four.space.write(new Note(key, four.world.dice().longs(1000).toArray())));
      four.runFor(100 * MILLIS);
    }
    return nodes.stream().filter(it -> it.memory().heldBytes(Use.TUPLES) > writes * 7200L).count();
  }

  /** Stops a follower until it needs a copy, from a leader that has little room. */
  private SimNode missWrites() {
    SimNode returning = followers.getFirst();
    returning.kill();
    script.await(write(9).thenCompose(_ -> write(10)).thenCompose(_ -> write(11)));
    fillAndCrowd(List.of(leader));
    return returning;
  }

  private void rewriteUntilCopied(SimNode returning) {
    returning.start();
    for (int round = 2; !hasRows(returning); round++) {
      assertThat(round).as("rounds of writes").isLessThan(40);
      long seed = round;
      script.await(
          CompletableFuture.allOf(
              IntStream.range(0, WRITERS)
                  .mapToObj(i -> write(seed, i * ROWS / WRITERS, (i + 1) * ROWS / WRITERS))
                  .toArray(CompletableFuture[]::new)));
    }
    assertThat(mostReplacedBytes).isBetween(ROOM_BYTES / 2, 2 * ROOM_BYTES);
    script.rest();
    script.cluster.checkReplicasAgree();
  }

  private static boolean hasRows(SimNode node) {
    return node.memory().heldBytes(Use.TUPLES) > ROOM_BYTES;
  }

  private void stallFollowers() {
    fillAndCrowd(followers);
    isSlow = true;
    for (int round = 2; round < 5; round++) {
      script.await(write(round));
    }
  }

  private void fillAndCrowd(List<SimNode> nodes) {
    script.await(write(1));
    script.runFor(3 * SECONDS);
    crowded = nodes;
    for (SimNode node : nodes) {
      node.memory().open(Use.ENTRIES).set(node.memory().freeOldStateBytes() - ROOM_BYTES);
    }
  }

  private CompletableFuture<?> write(long seed) {
    return write(seed, 0, ROWS);
  }

  /** Replaces some rows, one after another. */
  private CompletableFuture<?> write(long seed, int fromKey, int toKey) {
    long[] words = new long[ROW_WORDS];
    Arrays.setAll(words, i -> ((seed * ROW_WORDS + i) * 0x9E3779B97F4A7C15L) >> ((i + seed) % 8));
    CompletableFuture<?> written = CompletableFuture.completedFuture(null);
    for (int key = fromKey; key < toKey; key++) {
      var note = new Note(key, words);
      written = written.thenCompose(_ -> timedWrite(note));
    }
    return written;
  }

  private CompletableFuture<?> timedWrite(Note note) {
    Timeline clock = script.world.timeline();
    long beganNanos = clock.nanos();
    return script
        .space
        .write(note)
        .thenRun(() -> slowestWriteNanos = Math.max(slowestWriteNanos, clock.nanos() - beganNanos));
  }

  private Machine watched(Machine machine) {
    return (Machine)
        Proxy.newProxyInstance(
            Machine.class.getClassLoader(),
            new Class<?>[] {Machine.class},
            (_, method, arguments) -> {
              Object result = method.invoke(machine, arguments);
              for (SimNode node : crowded) {
                long bytes = node.memory().heldBytes(Use.VERSIONS);
                mostReplacedBytes = Math.max(mostReplacedBytes, bytes);
              }
              return result instanceof Image image ? new WatchedImage(image) : result;
            });
  }

  /** If it begins while the test wants it slow, it lasts as long. Nothing reads that back. */
  private final class WatchedImage implements Image {
    private final Image image;
    private final boolean isEndless = isSlow;

    WatchedImage(Image image) {
      openImages++;
      this.image = image;
    }

    @Override
    public Iterator<byte[]> pieces() {
      if (!isEndless) return image.pieces();
      return Stream.generate(() -> new byte[1]).takeWhile(_ -> isSlow).iterator();
    }

    @Override
    public long sizeBytes() {
      return image.sizeBytes();
    }

    @Override
    public void close() {
      openImages--;
      image.close();
    }
  }
}
