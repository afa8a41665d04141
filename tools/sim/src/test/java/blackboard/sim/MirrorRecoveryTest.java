package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.context.ClientSettings;
import blackboard.client.mirror.Lane;
import blackboard.core.limits.Tuning;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A mirror that is behind must not do more work for it. Its links are so slow that to fill it takes
 * as long as it does for a large one, and the writes never stop.
 */
class MirrorRecoveryTest {
  private static final int OWN_SHELVES = 600;
  private static final int SHELVES = 3000;
  private static final int SLOTS = 1000;
  private static final long FILL_BYTES = (long) OWN_SHELVES * SLOTS * Integer.BYTES;
  private static final long FILL_SECONDS = 30;
  private static final Duration LONG = Duration.ofMinutes(5);

  record Shelf(long id, int[] slots) {}

  record Put(long shelf, int slot, int value) {}

  record Shelving() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      rules
          .rule("put", rules.bag(Put.class, ids, Put::shelf).inOrder())
          .with(rules.table(Shelf.class, ids, Shelf::id).slot())
          .fire((put, shelf, _) -> {
            int[] slots = shelf.exists() ? shelf.get().slots().clone() : new int[SLOTS];
            slots[put.slot()] = put.value();
            shelf.set(new Shelf(put.shelf(), slots));
          });
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  private static final class Scene {
    final Dice dice;
    final Script script;
    final SimClients reader;
    final Mirror mirror;
    final List<String> nodes;
    final int[][] model = new int[OWN_SHELVES][SLOTS];
    boolean isWriting = true;

    Scene(long seed, int shelves) {
      this(seed, List.of(4, 1, 3).get((int) (seed % 3)), shelves, 0);
    }

    Scene(long seed, int nodeCount, int shelves, int delayMillis) {
      dice = new Dice(seed);
      script = new Script(seed, nodeCount, 2 + dice.nextInt(5), new Shelving(), Tuning.DEFAULT);
      nodes = IntStream.rangeClosed(1, nodeCount).mapToObj(SimNode::addressOf).toList();
      script.await(
          script.space.write(IntStream.range(0, shelves).mapToObj(i -> new Put(i, 0, 0)).toList()));
      script.finish();
      reader = new SimClients("reader", script.world, script.cluster);
      if (delayMillis > 0) network().delay(address(), delayMillis * MILLIS);
      var client =
          new Client(
              reader.process,
              nodes,
              script.world.dice().fork(),
              reader.process,
              script.cluster::load,
              ClientSettings.DEFAULT);
      AsyncSpace space = reader.await(client.space("test"));
      mirror =
          reader.await(Mirror.open(space, 2 * FILL_BYTES, List.of(Shelf.class), reader.process));
      MirrorView view = reader.await(mirror.fresh(LONG));
      view.prefetch(Shelf.class, LongStream.range(0, OWN_SHELVES).toArray());
      script.runFor(SECONDS);
      for (String node : nodes) {
        network().trickle(node, address(), FILL_BYTES / FILL_SECONDS);
      }
      write();
      script.runFor(dice.spread(5, 40) * SECONDS);
    }

    SimNetwork network() {
      return script.world.network();
    }

    String address() {
      return reader.process.address();
    }

    /** A few shelves change all the time, and most of the others within a minute. */
    private void write() {
      if (!isWriting) return;
      List<Put> puts = new ArrayList<>();
      for (int shelf : new int[] {dice.nextInt(4), dice.nextInt(OWN_SHELVES)}) {
        var put = new Put(shelf, dice.nextInt(SLOTS), dice.nextInt());
        model[shelf][put.slot()] = put.value();
        puts.add(put);
      }
      script.world.demand(
          script.space.write(puts).thenCompose(_ -> script.clients.sleep(150)), _ -> write());
    }

    /** Returns what ends it. */
    Runnable pauseOrCut() {
      if (dice.nextBoolean()) {
        reader.process.pause();
        return reader.process::resume;
      }
      Runnable out = network().cut(List.of(address()), nodes);
      Runnable in = network().cut(nodes, List.of(address()));
      return () -> List.of(out, in).forEach(Runnable::run);
    }

    void shunOthersRows() {
      mirror.holdInPassing((_, key) -> key >= OWN_SHELVES);
      mirror.fetchInLanes((_, key) -> Optional.of(Lane.SPARE).filter(_ -> key >= OWN_SHELVES));
    }

    CompletableFuture<?> readOthers(MirrorView view) {
      return view.load(Shelf.class, OWN_SHELVES + dice.nextInt(SHELVES - OWN_SHELVES));
    }

    long receivedBytes() {
      return network().bytesTo(address());
    }

    long freshMillis() {
      long began = script.clients.process.nanos();
      CompletableFuture<MirrorView> fresh = mirror.fresh(LONG);
      while (!fresh.isDone()) script.runFor(20 * MILLIS);
      assertThat(fresh).isCompleted();
      return (script.clients.process.nanos() - began) / MILLIS;
    }

    void assertStaysFresh(int seconds) {
      for (int i = 0; i < seconds; i++) {
        assertThat(freshMillis()).isLessThan(1000);
        script.runFor(SECONDS);
      }
    }

    void assertExactWithoutAMiss() {
      isWriting = false;
      script.runFor(SECONDS);
      assertExactWithoutAMiss(reader.await(mirror.fresh(LONG)));
    }

    void assertExactWithoutAMiss(MirrorView view) {
      for (int id = 0; id < OWN_SHELVES; id++) {
        var rows = view.load(Shelf.class, id);
        assertThat(rows).isDone();
        assertThat(rows.join().iterator().next().slots()).isEqualTo(model[id]);
      }
    }

    long pinnedBytes() {
      return script.cluster.nodes().stream().mapToLong(it -> it.memory().heldBytes(Use.PINS)).sum();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterUnderAMinuteAwayItFetchesOnlyWhatChanged(long seed) {
    var scene = new Scene(seed, OWN_SHELVES);
    for (int round = 0; round < 2; round++) {
      long before = scene.receivedBytes();
      Runnable end = scene.pauseOrCut();
      scene.script.runFor((2 + scene.dice.nextInt(58)) * SECONDS);
      if (scene.nodes.size() > 1 && scene.dice.nextBoolean()) {
        SimNode leader = scene.script.leader(scene.script.partition(1));
        leader.kill();
        scene.script.runFor(SECONDS);
        leader.start();
      }
      end.run();

      assertThat(scene.freshMillis()).isLessThan(5000);
      scene.assertStaysFresh(8);
      assertThat(scene.receivedBytes() - before).isLessThan(FILL_BYTES / 5);
    }
    scene.assertExactWithoutAMiss();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterAnyTimeAwayItFillsOnceAtMost(long seed) {
    var scene = new Scene(seed, OWN_SHELVES);
    long before = scene.receivedBytes();
    Runnable end = scene.pauseOrCut();
    scene.script.runFor(20 * SECONDS);
    scene.isWriting = false;
    scene.script.runFor(scene.dice.spread(310, 700) * SECONDS);
    scene.isWriting = true;
    scene.write();
    scene.script.runFor(5 * SECONDS);
    assertThat(scene.pinnedBytes()).isZero();
    end.run();

    assertThat(scene.freshMillis()).isLessThan((FILL_SECONDS + 5) * 1000);
    scene.script.runFor(3 * SECONDS);
    scene.assertStaysFresh(8);
    assertThat(scene.receivedBytes() - before).isLessThan(FILL_BYTES * 5 / 4);
    scene.assertExactWithoutAMiss();
  }

  /** Ten times as much is read as the links carry. */
  @ParameterizedTest
  @MethodSource("seeds")
  void readsOfOthersRowsGetOnlyWhatFollowingLeavesOver(long seed) {
    var scene = new Scene(seed, SHELVES);
    scene.shunOthersRows();
    List<CompletableFuture<?>> spare = new ArrayList<>();
    List<CompletableFuture<?>> insisted = new ArrayList<>();
    long perSecond = (long) scene.nodes.size() * OWN_SHELVES / FILL_SECONDS;
    for (int second = 0; second < 30; second++) {
      for (int tenth = 0; tenth < 10; tenth++) {
        for (int i = 0; i < perSecond; i++) spare.add(scene.readOthers(scene.mirror.latest()));
        scene.script.runFor(100 * MILLIS);
      }
      insisted.add(scene.readOthers(scene.mirror.latest().insisting()));
      assertThat(scene.freshMillis()).isLessThan(1500);
    }
    scene.script.runFor(5 * SECONDS);

    assertThat(insisted).allMatch(read -> read.state() == Future.State.SUCCESS);
    assertThat(spare).allMatch(CompletableFuture::isDone);
    assertThat(spare.stream().filter(read -> !read.isCompletedExceptionally()).count())
        .isGreaterThan(30 * perSecond / 4);
    scene.assertExactWithoutAMiss();
  }

  @Test
  void aGuestThatChangesFasterThanItIsFetchedComesWholeOnlyOnce() {
    var scene = new Scene(1, 1, OWN_SHELVES, 200);
    scene.mirror.latest().evict(Shelf.class, 0, 1, 2, 3);
    scene.mirror.holdInPassing((_, key) -> key < 4);
    long before = scene.receivedBytes();
    scene.script.runFor(10 * SECONDS);
    long pushed = scene.receivedBytes() - before;
    for (int i = 0; i < 100; i++) {
      scene.mirror.latest().prefetch(Shelf.class, 0, 1, 2, 3);
      scene.script.runFor(100 * MILLIS);
    }
    assertThat(scene.receivedBytes() - before - 2 * pushed).isLessThan(12 * SLOTS * Integer.BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void noneOfThemIsRefusedWhileTheLinksCarryThemHoweverFarTheClusterIs(int delayMillis) {
    var scene = new Scene(1, 3, SHELVES, delayMillis);
    scene.nodes.forEach(node -> scene.network().throttle(node, scene.address(), 100_000_000));
    scene.shunOthersRows();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int tenth = 0; tenth < 50; tenth++) {
      for (int i = 0; i < tenth; i++) reads.add(scene.readOthers(scene.mirror.latest()));
      scene.script.runFor(100 * MILLIS);
    }
    scene.script.runFor(SECONDS);
    assertThat(reads).allMatch(read -> read.state() == Future.State.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void inAnOutageItCatchesUpWithAnotherMirrorFromTheReplicaThatIsLeft(int seconds) {
    var scene = new Scene(1, 3, OWN_SHELVES, 0);
    scene.reader.process.pause();
    scene.script.runFor(seconds * SECONDS);
    scene.isWriting = false;
    scene.script.runFor(SECONDS);
    long last = scene.script.await(scene.script.space.freshVersion()).version();
    scene.script.runFor(SECONDS);
    scene.script.cluster.nodes().stream().skip(1).forEach(SimNode::kill);
    scene.reader.process.resume();
    for (int i = 0; i < 10; i++) {
      scene.mirror.hearOf(last);
      scene.script.runFor(SECONDS);
    }

    assertThat(scene.mirror.latest().version()).isEqualTo(last);
    assertThat(scene.mirror.latest().parked()).isZero();
    scene.assertExactWithoutAMiss(scene.mirror.latest());
  }

  /** No replica is left, so only the pushes that wait for it can bring it there. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8, 50, 130})
  void aQuietSpellDoesNotCountAsTimeAway(int quietSeconds) {
    var scene = new Scene(1, 1, OWN_SHELVES, 0);
    scene.isWriting = false;
    scene.script.runFor(SECONDS + quietSeconds * SECONDS);
    scene.reader.process.pause();
    long last = -1;
    for (int run = 0; run < 24; run++) {
      scene.model[run][1] = run;
      scene.script.await(scene.script.space.write(new Put(run, 1, run)));
      last = scene.script.await(scene.script.space.freshVersion()).version();
    }
    scene.script.runFor(500 * MILLIS);
    scene.script.cluster.nodes().forEach(SimNode::kill);
    scene.reader.process.resume();
    for (int i = 0; i < 10; i++) {
      scene.mirror.hearOf(last);
      scene.script.runFor(SECONDS);
    }

    assertThat(scene.mirror.latest().version()).isEqualTo(last);
    scene.assertExactWithoutAMiss(scene.mirror.latest());
  }

  @Test
  void viewsAreGivenAlthoughTheMirrorsExecutorRejects() {
    var script = new Script(1, 1, new Shelving());
    Executor full =
        _ -> {
          throw new RejectedExecutionException();
        };
    Mirror mirror = script.await(Mirror.open(script.space, 1 << 20, List.of(Shelf.class), full));
    long run = script.await(script.space.write(new Put(1, 1, 1))).version();
    var views = List.of(mirror.atLeast(run, LONG), mirror.fresh(LONG), mirror.atLeast(run, LONG));
    var never = mirror.atLeast(run + 1000, Duration.ofSeconds(1));
    script.runFor(5 * SECONDS);

    assertThat(views).allMatch(view -> view.resultNow().version() >= run);
    assertThat(never).isCompletedExceptionally();
  }

  @Test
  void theNodesKeepLittleForAMirrorThatFollowsAndNothingForOneThatIsClosed() {
    var scene = new Scene(1, OWN_SHELVES);
    Runnable end = scene.pauseOrCut();
    scene.script.runFor(40 * SECONDS);
    end.run();
    scene.script.runFor(15 * SECONDS);
    assertThat(scene.pinnedBytes() / scene.nodes.size()).isLessThan(FILL_BYTES / 10);

    scene.mirror.close();
    scene.script.runFor(20 * SECONDS);
    assertThat(scene.pinnedBytes()).isZero();
  }
}
