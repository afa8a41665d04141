package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.context.ClientSettings;
import blackboard.client.mirror.Lane;
import blackboard.core.limits.Limits;
import blackboard.program.TupleType;
import blackboard.sim.MirrorRecoveryTest.Put;
import blackboard.sim.MirrorRecoveryTest.Shelf;
import blackboard.sim.MirrorRecoveryTest.Shelving;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Many mirrors share their nodes' links, and most rows change every few seconds. What holds up some
 * of them must not make work for the others, and one catch-up must be enough.
 */
class MirrorCrowdTest {
  private static final int MIRRORS = 9;
  private static final int SHELVES = 300;
  private static final int SLOTS = 1000;
  private static final long FILL_BYTES = (long) SHELVES * SLOTS * Integer.BYTES;
  private static final long UPLINK_BYTES_PER_SECOND = 800_000;
  private static final Duration LONG = Duration.ofMinutes(5);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
  }

  private record Gap(Group partition, long end) {}

  private record Follower(SimClients host, Mirror mirror) {
    String address() {
      return host.process.address();
    }
  }

  private static final class Crowd {
    final Dice dice;
    final Script script;
    final SimNetwork network;
    final List<String> nodes = IntStream.rangeClosed(1, 4).mapToObj(SimNode::addressOf).toList();
    final List<Follower> followers = new ArrayList<>();
    final int[][] model = new int[SHELVES][SLOTS];
    final Map<String, Set<Gap>> gaps = new HashMap<>();
    boolean isWriting = true;
    int putsAtOnce = 20;

    Crowd(long seed) {
      dice = new Dice(seed);
      script =
          new Script(
              seed, nodes.size(), 4 + dice.nextInt(3), new Shelving(), Limits.forHeap(32 << 20));
      network = script.world.network();
      script.await(
          script.space.write(IntStream.range(0, SHELVES).mapToObj(i -> new Put(i, 0, 0)).toList()));
      script.finish();
      for (int i = 0; i < MIRRORS; i++) followers.add(follow("reader" + i));
      script.runFor(SECONDS);
      nodes.forEach(node -> network.limitUplink(node, UPLINK_BYTES_PER_SECOND));
      network.tap((from, _, frame) -> noteGap(from, frame));
      write();
      script.runFor(dice.spread(4, 8) * SECONDS);
    }

    private Follower follow(String name) {
      var host = new SimClients(name, script.world, script.cluster);
      var client =
          new Client(
              host.process,
              nodes,
              script.world.dice().fork(),
              host.process,
              script.cluster::load,
              ClientSettings.DEFAULT);
      AsyncSpace space = host.await(client.space("test"));
      Mirror mirror =
          host.await(Mirror.open(space, 4 * FILL_BYTES, List.of(Shelf.class), host.process));
      host.await(mirror.fresh(LONG)).prefetch(Shelf.class, LongStream.range(0, SHELVES).toArray());
      return new Follower(host, mirror);
    }

    private void write() {
      if (!isWriting) return;
      List<Put> puts = new ArrayList<>();
      for (int i = 0; i < putsAtOnce; i++) {
        var put = new Put(dice.nextInt(SHELVES), dice.nextInt(SLOTS), dice.nextInt());
        model[(int) put.shelf()][put.slot()] = put.value();
        puts.add(put);
      }
      script.world.demand(
          script.space.write(puts).thenCompose(_ -> script.clients.sleep(120)), _ -> write());
    }

    private void noteGap(String from, ByteBuffer frame) {
      if (followers.stream().anyMatch(it -> it.address().equals(from))
          && Codec.of(Envelope.class).decode(frame) instanceof Envelope.ToReplica read
          && Codec.of(Request.class).decode(read.body()) instanceof Request.Changes changes) {
        gaps.computeIfAbsent(from, _ -> new HashSet<>())
            .add(new Gap(read.group(), changes.version()));
      }
    }

    /** How often they have asked a partition what changed. */
    long gapsOf(List<Follower> some) {
      return some.stream().mapToLong(it -> gaps.getOrDefault(it.address(), Set.of()).size()).sum();
    }

    int partitionOf(long id) {
      TupleType type = Objects.requireNonNull(script.space.schema().type(Shelf.class));
      return type.partitionOf(type.key(id), script.spec.partitions());
    }

    /** A read whose version has gone meanwhile begins again, as a computation does. */
    CompletableFuture<Boolean> readUntilServed(Follower follower, long id) {
      return follower
          .mirror
          .latest()
          .insisting()
          .load(Shelf.class, id)
          .thenApply(_ -> true)
          .exceptionallyCompose(
              _ -> follower.host.sleep(20).thenCompose(_ -> readUntilServed(follower, id)));
    }

    long bytesTo(List<Follower> some) {
      return some.stream().mapToLong(it -> network.bytesTo(it.address())).sum();
    }

    /** How long it takes until they all show a new write. */
    long freshMillis(List<Follower> some) {
      long began = script.clients.process.nanos();
      long run = script.await(script.space.write(new Put(SHELVES, 0, 0))).version();
      var views = some.stream().map(it -> it.mirror.atLeast(run, LONG)).toList();
      while (!views.stream().allMatch(it -> it.isDone())) script.runFor(20 * MILLIS);
      assertThat(views).noneMatch(it -> it.isCompletedExceptionally());
      return (script.clients.process.nanos() - began) / MILLIS;
    }

    long worstFreshMillis(List<Follower> some, int seconds) {
      long end = script.clients.process.nanos() + seconds * SECONDS;
      long worst = 0;
      while (script.clients.process.nanos() < end) {
        worst = Math.max(worst, freshMillis(some));
        script.runFor(200 * MILLIS);
      }
      return worst;
    }

    void assertExactWithoutAMiss() {
      isWriting = false;
      script.runFor(2 * SECONDS);
      for (Follower follower : followers) {
        MirrorView view = follower.host.await(follower.mirror.fresh(LONG));
        for (int id = 0; id < SHELVES; id++) {
          var rows = view.load(Shelf.class, id);
          assertThat(rows).isDone();
          assertThat(rows.join().iterator().next().slots()).isEqualTo(model[id]);
        }
      }
    }
  }

  /** A node's connections carry a third of its pushes for a while. */
  @ParameterizedTest
  @MethodSource("seeds")
  void pushesThatAreOnlyLateAreNotFetched(long seed) {
    var crowd = new Crowd(seed);
    String node = crowd.script.leader(crowd.script.partition(1)).address();
    for (Follower each : crowd.followers) crowd.network.trickle(node, each.address(), 300);
    crowd.script.runFor(crowd.dice.spread(1500, 3000) * MILLIS);
    for (Follower each : crowd.followers) crowd.network.trickle(node, each.address(), 10_000_000);

    assertThat(crowd.worstFreshMillis(crowd.followers, 5)).isLessThan(2000);
    assertThat(crowd.gapsOf(crowd.followers)).isZero();
    crowd.assertExactWithoutAMiss();
  }

  /** The rows that changed take longer to fetch than the nodes keep an unpinned version. */
  @ParameterizedTest
  @MethodSource("seeds")
  void mirrorsThatReturnFetchOnlyPatchesHoweverLongThatTakes(long seed) {
    var crowd = new Crowd(seed);
    List<Follower> away = crowd.followers.subList(0, 3);
    away.forEach(it -> it.host.process.pause());
    crowd.script.runFor(crowd.dice.spread(20, 45) * SECONDS);
    crowd.putsAtOnce = 1;
    for (Follower each : away) {
      crowd.nodes.forEach(node -> crowd.network.trickle(node, each.address(), 2000));
    }
    assertReturnIsCheap(crowd, away, 40, FILL_BYTES / 8);
  }

  /** The nodes have no earlier version left, so all rows come whole, and fill the nodes' links. */
  @ParameterizedTest
  @MethodSource("seeds")
  void mirrorsThatReturnAfterMinutesFillOnce(long seed) {
    var crowd = new Crowd(seed);
    List<Follower> away = crowd.followers.subList(0, 3);
    away.forEach(it -> it.host.process.pause());
    crowd.script.runFor(10 * SECONDS);
    crowd.isWriting = false;
    crowd.script.runFor(320 * SECONDS);
    crowd.isWriting = true;
    crowd.write();
    crowd.script.runFor(5 * SECONDS);
    assertReturnIsCheap(crowd, away, 20, FILL_BYTES * 5 / 4);
  }

  /** As when a region is lost, and all the others read its rows. */
  @ParameterizedTest
  @MethodSource("seeds")
  void runsGoOnWhileAllMirrorsFetchFromOneNode(long seed) {
    assertThat(worstFreshMillisWhileAllFetch(new Crowd(seed))).isLessThan(800);
  }

  /** A node never paces fetches below its starting rate, here 262 kB/s. */
  @Test
  void knownIssueFetchesHoldUpRunsOnALinkThatIsSlowerThanTheLeastPace() {
    var crowd = new Crowd(1);
    crowd.nodes.forEach(node -> crowd.network.limitUplink(node, 200_000));
    assertThat(crowd.worstFreshMillis(crowd.followers, 3)).isLessThan(800);
    assertThat(worstFreshMillisWhileAllFetch(crowd)).isGreaterThan(800);
  }

  private static long worstFreshMillisWhileAllFetch(Crowd crowd) {
    long[] ids = LongStream.range(0, SHELVES).filter(id -> crowd.partitionOf(id) == 1).toArray();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (Follower each : crowd.followers) {
      each.mirror.fetchInLanes((_, _) -> Optional.of(Lane.USUAL));
      each.mirror.latest().evict(Shelf.class, ids);
      for (long id : ids) reads.add(crowd.readUntilServed(each, id));
    }
    long worst = crowd.worstFreshMillis(crowd.followers, 10);
    for (int i = 0; i < 120 && !reads.stream().allMatch(CompletableFuture::isDone); i++) {
      crowd.script.runFor(SECONDS);
    }
    assertThat(reads).allMatch(CompletableFuture::isDone);
    return worst;
  }

  private static void assertReturnIsCheap(
      Crowd crowd, List<Follower> away, int seconds, long mostBytes) {
    List<Follower> others = crowd.followers.subList(away.size(), MIRRORS);
    long before = crowd.bytesTo(away);
    long othersBefore = crowd.bytesTo(others);
    away.forEach(it -> it.host.process.resume());
    long worst = crowd.worstFreshMillis(others, seconds);
    long worstLater = crowd.worstFreshMillis(crowd.followers, 5);
    long each = (crowd.bytesTo(away) - before) / away.size();
    long eachOther = (crowd.bytesTo(others) - othersBefore) / others.size();

    assertThat(crowd.gapsOf(others)).isZero();
    // One partition's pushes may fall so far behind on a thin link that it has a second gap.
    assertThat(crowd.gapsOf(away))
        .isLessThanOrEqualTo(away.size() * (crowd.script.spec.partitions() + 1L));
    assertThat(worst).isLessThan(1500);
    assertThat(worstLater).isLessThan(1000);
    assertThat(each - eachOther).isLessThan(mostBytes);
    crowd.assertExactWithoutAMiss();
  }
}
