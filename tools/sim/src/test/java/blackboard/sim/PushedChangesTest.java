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
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.sim.TieredSpaceTest.GrandTotal;
import blackboard.sim.TieredSpaceTest.Sale;
import blackboard.sim.TieredSpaceTest.ShopTotal;
import blackboard.sim.TieredSpaceTest.Shops;
import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror is sent each version's patches, and whatever goes wrong with that costs only time. */
class PushedChangesTest {
  private static final int SHELVES = 24;
  private static final int SLOTS = 500;
  private static final Duration LONG = Duration.ofMinutes(1);

  record Shelf(long id, int[] slots) {}

  record Put(long shelf, int slot, int value) {}

  record Shelving(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.ranged(SHELVES);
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

  private final List<Request> reads = new ArrayList<>();
  private final int[][] model = new int[SHELVES][SLOTS];
  private final Dice dice = new Dice(5);

  /** A mirror in a process of its own, which holds every shelf. */
  private final class Scene {
    final Script script;
    final SimClients reader;
    final Mirror mirror;

    Scene(int nodes, boolean inRuns) {
      this(nodes, inRuns, 1 << 30);
    }

    Scene(int nodes, boolean inRuns, long cacheBytes) {
      script =
          new Script(
              nodes, 4, new Shelving(inRuns), Limits.forHeap(1L << 30), (_, it) -> counting(it));
      script.await(
          script.space.write(
              IntStream.range(0, SHELVES).mapToObj(id -> new Put(id, 0, 0)).toList()));
      script.finish();
      reader = new SimClients("reader", script.world, script.cluster);
      // With these settings a detour takes longer to find than a mirror waits for a push.
      var client =
          new Client(
              reader.process,
              List.of(SimNode.addressOf(1)),
              script.world.dice().fork(),
              reader.process,
              script.cluster::load,
              ClientSettings.DEFAULT);
      AsyncSpace space = reader.await(client.space("test"));
      mirror = reader.await(Mirror.open(space, cacheBytes, List.of(Shelf.class), reader.process));
      MirrorView view = reader.await(mirror.fresh(LONG));
      for (int id = 0; id < SHELVES; id++) reader.await(view.load(Shelf.class, id));
      script.runFor(SECONDS);
      reads.clear();
    }

    void change() {
      List<Put> puts = new ArrayList<>();
      for (int i = 0; i < 10; i++) {
        var put = new Put(dice.nextInt(SHELVES), dice.nextInt(SLOTS), dice.nextInt());
        model[(int) put.shelf()][put.slot()] = put.value();
        puts.add(put);
      }
      script.await(script.space.write(puts));
      script.finish();
    }

    void assertCurrentWithoutAMiss() {
      MirrorView view = reader.await(mirror.fresh(LONG));
      for (int id = 0; id < SHELVES; id++) {
        var rows = view.load(Shelf.class, id);
        assertThat(rows).isDone();
        assertThat(rows.join().iterator().next().slots()).isEqualTo(model[id]);
      }
    }

    void assertFollowsWithoutReading() {
      change();
      script.runFor(2 * SECONDS);
      reads.clear();
      for (int i = 0; i < 20; i++) {
        change();
        assertCurrentWithoutAMiss();
      }
      assertThat(reads).isEmpty();
    }

    long subscribedBytes() {
      return script.cluster.nodes().stream()
          .mapToLong(node -> node.memory().heldBytes(Use.SUBSCRIPTIONS))
          .sum();
    }
  }

  private Machine counting(Machine machine) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "read",
        call -> {
          Request read = Codec.of(Request.class).decode((byte[]) call[1]);
          boolean movesAnchor =
              read instanceof Request.Pin pin && (pin.isAnchor() || pin.millis() == 0);
          if (!movesAnchor) reads.add(read);
          machine.read((Caller) call[0], (byte[]) call[1]);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReleasedViewFetchesItsOldRowsAgainAndAHeldOneKeepsThem(boolean held) {
    var scene = new Scene(3, true);
    scene.mirror.releaseViewsAfter(Duration.ZERO);
    MirrorView old = scene.mirror.latest();
    var work = old.hold(new CompletableFuture<Boolean>());
    if (!held) work.complete(true);
    model[0][0] = 7;
    var _ = scene.script.space.write(List.of(new Put(0, 0, 7)));
    scene.reader.await(scene.mirror.atLeast(old.version() + 1, LONG));

    var rows = old.load(Shelf.class, 0);
    assertThat(rows.isDone()).isEqualTo(held);
    assertThat(scene.reader.await(rows).iterator().next().slots()).containsOnly(0);
    scene.assertCurrentWithoutAMiss();
  }

  @Test
  void aHeldViewKeepsItsOldRowsOnlyWhileTheyAreFewBesideTheCache() {
    var scene = new Scene(3, true, 3L * SHELVES * SLOTS * Integer.BYTES);
    scene.mirror.releaseViewsAfter(Duration.ZERO);
    MirrorView old = scene.mirror.latest();
    var _ = old.hold(new CompletableFuture<Boolean>());
    Object kept = old.shared(Object.class, Object::new);
    for (int value = 1; value <= 2; value++) {
      List<Put> puts = new ArrayList<>();
      for (int id = 0; id < SHELVES * 3 / 4; id++) {
        model[id][0] = value;
        puts.add(new Put(id, 0, value));
      }
      scene.script.await(scene.script.space.write(puts));
      scene.assertCurrentWithoutAMiss();

      assertThat(old.load(Shelf.class, 0).isDone()).isEqualTo(value == 1);
    }
    assertThat(old.shared(Object.class, Object::new)).isSameAs(kept);
  }

  @Test
  void aNearlyFullMirrorKeepsUnreadRowsThatChangeAsLongAsAllFit() {
    var scene = new Scene(3, true, 5L * SHELVES * SLOTS * Integer.BYTES / 4);
    scene.script.runFor(130 * SECONDS);
    scene.change();
    scene.assertCurrentWithoutAMiss();
  }

  @Test
  void whatOldViewsFetchTakesASixthOfTheCacheAtMost() {
    var scene = new Scene(3, true, 2L * SHELVES * SLOTS * Integer.BYTES);
    scene.mirror.releaseViewsAfter(Duration.ZERO);
    MirrorView old = scene.mirror.latest();
    List<Put> puts = IntStream.range(0, SHELVES).mapToObj(id -> new Put(id, 0, 7)).toList();
    scene.script.await(scene.script.space.write(puts));
    scene.reader.await(scene.mirror.fresh(LONG));

    for (int id = 0; id < SHELVES; id++) {
      var rows = scene.reader.await(old.load(Shelf.class, id));
      assertThat(rows.iterator().next().slots()).containsOnly(0);
    }
    assertThat(IntStream.range(0, SHELVES).filter(id -> old.load(Shelf.class, id).isDone()).count())
        .isBetween(1L, SHELVES / 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorReadsNothingToFollowItsKeysAlsoPastItsLease(boolean inRuns) {
    var scene = new Scene(3, inRuns);
    scene.assertFollowsWithoutReading();
    scene.script.runFor(100 * SECONDS);
    scene.assertFollowsWithoutReading();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aMirrorThatReachesOnlyOneNodeIsPushedToThroughIt(int near) {
    var scene = new Scene(3, true);
    List<String> reader = List.of(scene.reader.process.address());
    List<String> far =
        IntStream.rangeClosed(1, 3).filter(id -> id != near).mapToObj(SimNode::addressOf).toList();
    scene.script.world.network().cut(reader, far);
    scene.script.world.network().cut(far, reader);
    scene.change();
    scene.reader.await(scene.mirror.fresh(LONG));
    scene.script.runFor(2 * SECONDS);
    scene.assertFollowsWithoutReading();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 60})
  void aMirrorThatWasPausedCatchesUp(int runs) {
    var scene = new Scene(3, true);
    scene.reader.process.pause();
    for (int i = 0; i < runs; i++) scene.change();
    scene.reader.process.resume();
    scene.assertCurrentWithoutAMiss();
    scene.assertFollowsWithoutReading();
  }

  @Test
  void pushesGoOnFromTheNextLeaderAndAfterAMove() {
    var scene = new Scene(4, true);
    SimNode leader = scene.script.leader(scene.script.partition(1));
    leader.kill();
    scene.change();
    scene.assertCurrentWithoutAMiss();
    leader.start();
    scene.script.rest();
    scene.assertFollowsWithoutReading();

    scene.script.operator.drain(scene.script.leader(scene.script.partition(2)));
    for (int i = 0; i < 40; i++) {
      scene.change();
      scene.assertCurrentWithoutAMiss();
      scene.script.runFor(100 * MILLIS);
    }
    scene.script.rest();
    scene.assertFollowsWithoutReading();
  }

  @Test
  void aLeaderThatTheMirrorCannotReachCostsItOnlyTime() {
    var scene = new Scene(3, true);
    SimNode coordinator = scene.script.leader(scene.script.partition(0));
    SimNode other =
        IntStream.range(1, 4)
            .mapToObj(partition -> scene.script.leader(scene.script.partition(partition)))
            .filter(node -> !node.equals(coordinator))
            .findFirst()
            .orElseThrow();
    Runnable mend =
        scene
            .script
            .world
            .network()
            .cut(List.of(other.address()), List.of(scene.reader.process.address()));
    for (int i = 0; i < 5; i++) {
      scene.change();
      scene.assertCurrentWithoutAMiss();
    }
    assertThat(reads).anyMatch(Request.Changes.class::isInstance);
    mend.run();
    scene.script.runFor(10 * SECONDS);
    scene.assertFollowsWithoutReading();
  }

  @Test
  void everyRunIsShownWholeThoughEarlyTiersAreAheadOfIt() {
    var script = new Script(5, 7, new Shops(), Limits.forHeap(1L << 30), (_, it) -> counting(it));
    List<Class<? extends Record>> tables = List.of(ShopTotal.class, GrandTotal.class);
    Mirror mirror =
        script.await(Mirror.open(script.space, 1 << 30, tables, script.clients.process));
    for (long shop = 0; shop < SHELVES; shop++) {
      script.await(mirror.latest().load(ShopTotal.class, shop));
    }
    script.await(mirror.latest().load(GrandTotal.class, 0));
    script.runFor(SECONDS);
    reads.clear();
    List<MirrorView> views = new ArrayList<>();
    mirror.beforeEachView(views::add);

    script.leader(script.partition(6)).slowDownWorkers(30);
    for (int sale = 0; sale < 1000; sale++) {
      var _ = script.space.write(new Sale(sale % SHELVES, 1));
      script.runFor(2 * MILLIS);
    }
    script.finish();
    script.await(mirror.fresh(LONG));

    assertThat(reads).isEmpty();
    assertThat(views).hasSizeGreaterThan(10);
    long total = 0;
    for (int i = 1; i < views.size(); i++) {
      MirrorView view = views.get(i);
      assertThat(view.version()).isEqualTo(views.get(i - 1).version() + 1);
      total = 0;
      for (long shop = 0; shop < SHELVES; shop++) {
        total += view.at(ShopTotal.class, shop).find(0).map(ShopTotal::amount).orElse(0L);
      }
      assertThat(view.at(GrandTotal.class, 0).find(0).map(GrandTotal::amount).orElse(0L))
          .isEqualTo(total);
    }
    assertThat(total).isEqualTo(1000);
  }

  @Test
  void keysHeldInPassingDisplaceNoOthersAndGoWhenUnread() {
    var scene = new Scene(3, true);
    long shelfBytes = scene.mirror.sizeBytes() / SHELVES;
    Script script = scene.script;
    Mirror half =
        script.await(
            Mirror.open(
                script.space, 14 * shelfBytes, List.of(Shelf.class), script.clients.process));
    half.holdInPassing((_, key) -> key >= 10);
    for (int id = 0; id < SHELVES; id++) {
      script.await(half.latest().load(Shelf.class, id));
      script.runFor(SECONDS);
    }
    assertThat(half.sizeBytes()).isBetween(11 * shelfBytes, 12 * shelfBytes);
    script.runFor(12 * SECONDS);
    assertThat(half.sizeBytes()).isEqualTo(10 * shelfBytes);
    for (int id = 0; id < 10; id++) assertThat(half.latest().load(Shelf.class, id)).isDone();
  }

  @Test
  void aSubscriptionIsChargedUntilItsMirrorClosesOrFallsSilent() {
    var closing = new Scene(3, true);
    assertThat(closing.subscribedBytes()).isPositive();
    closing.mirror.close();
    closing.script.runFor(SECONDS);
    assertThat(closing.subscribedBytes()).isZero();

    var silent = new Scene(3, true);
    silent.reader.process.pause();
    silent.change();
    silent.script.runFor(31 * SECONDS);
    assertThat(silent.subscribedBytes()).isZero();
  }

  @Test
  void aMirrorMayFollowOnlyThePartitionsOfWhichItHoldsRows() {
    var scene = new Scene(3, true);
    long subscribedToAll = scene.subscribedBytes();
    scene.mirror.followOnlyHeldPartitions();
    scene.mirror.latest().evict(Shelf.class, LongStream.range(1, SHELVES).toArray());
    for (int i = 0; i < 10; i++) scene.change();
    MirrorView view = scene.reader.await(scene.mirror.fresh(LONG));

    assertThat(scene.mirror.followedPartitionCount()).isOne();
    assertThat(scene.subscribedBytes()).isBetween(1L, subscribedToAll / 3);
    assertThat(view.load(Shelf.class, 0).getNow(null).iterator().next().slots())
        .isEqualTo(model[0]);
    assertThat(reads).isEmpty();

    for (int id = 0; id < SHELVES; id++) scene.reader.await(view.load(Shelf.class, id));
    assertThat(scene.mirror.followedPartitionCount()).isEqualTo(4);
    scene.assertFollowsWithoutReading();
  }

  /** The fetch falls before, within and after the step that does not wait for its partition. */
  @Test
  void aFirstFetchThatRacesWithARunIsNotShownAfterIt() {
    var scene = new Scene(3, true);
    scene.mirror.followOnlyHeldPartitions();
    int last = SHELVES - 1;
    for (int delay = 0; delay < 40; delay++) {
      scene.mirror.latest().evict(Shelf.class, LongStream.range(1, SHELVES).toArray());
      for (int i = 0; i < 7; i++) scene.change();
      MirrorView before = scene.reader.await(scene.mirror.fresh(LONG));
      assertThat(scene.mirror.followedPartitionCount()).isOne();
      int[] old = model[last].clone();
      model[last][0] = delay + 1;
      scene.script.await(scene.script.space.write(List.of(new Put(last, 0, delay + 1))));
      var fresh = scene.mirror.fresh(LONG);
      scene.script.runFor(MILLIS * delay * delay / 4);
      var first = before.load(Shelf.class, last);
      MirrorView after = scene.reader.await(fresh);

      assertThat(scene.reader.await(first).iterator().next().slots()).isEqualTo(old);
      assertThat(scene.reader.await(after.load(Shelf.class, last)).iterator().next().slots())
          .isEqualTo(model[last]);
    }
  }

  @Test
  void aReadOfAVersionThatIsAboutToCloseIsAnsweredWhenItDoes() {
    var script = new Script(3, 1, new Shelving(true));
    long next = script.await(script.space.freshVersion()).version() + 1;
    script.runFor(SECONDS);
    List<Reply> replies = new ArrayList<>();
    var receiver =
        new Network.Receiver() {
          @Override
          public void frame(Network.Connection from, ByteBuffer frame) {
            var answer = (Envelope.Answer) Codec.of(Envelope.class).decode(frame);
            if (!Opening.isAnswered(answer))
              replies.add(Codec.of(Reply.class).decode(answer.body()));
          }

          @Override
          public void closed(Network.Connection connection, String reason) {}
        };
    var all = new Filter(script.space.type("Shelf").id(), Optional.empty(), List.of());
    script.clients.process.execute(() -> {
      var line = Opening.connect(script, script.leader(script.partition(0)), receiver);
      for (long version : List.of(next, next + 1000)) {
        byte[] count = Codec.of(Request.class).encode(new Request.Count(version, all));
        line.send(
            Codec.of(Envelope.class)
                .encode(
                    new Envelope.ToReplica(
                        version, script.clusterId(), script.partition(0), count)));
      }
    });
    script.runFor(50 * MILLIS);
    assertThat(replies).isEmpty();

    script.await(script.space.write(List.of(new Put(1, 1, 1))));
    script.runFor(SECONDS);
    assertThat(replies).hasSize(2).first().isEqualTo(new Reply.Counted(1));
    assertThat(((Reply.Refused) replies.getLast()).why()).isEqualTo(Reply.Why.NOT_YET);
  }
}
