package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.wire.Group;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More tasks wait than the nodes have room to index, and they behave as any others do. */
class DozingTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final int ORDERS = 600;
  private static final int SHOPS = 20;
  private static final int SHELVES = 100;

  /** It takes from any of {@link #SHELVES} shelves, from its own on. */
  record Order(long id, long shop, long shelf) {}

  record Item(long shelf) {}

  record Shop(long id, long price) {}

  record Sold(long id, long price) {}

  record Shops(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var sold = rules.bag(Sold.class, ids, Sold::id);
      rules
          .rule("sell", rules.bag(Order.class, ids, Order::shop))
          .with(rules.table(Shop.class, ids, Shop::id).existing(Order::shop))
          .with(
              rules
                  .bag(Item.class, ids, Item::shelf)
                  .takeAny(it -> LongStream.range(it.shelf, it.shelf + SHELVES).boxed().toList()))
          .fire((order, shop, _, out) -> out.emit(sold, new Sold(order.id, shop.get().price)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowIsWrittenAtTheirKeysAndEachFiresOnceItsInputComes(boolean inRuns) {
    Script script = withWaitingOrders(inRuns);
    script.await(script.space.write(shops(2)));
    script.finish();
    for (long id : new long[] {ORDERS - 1, 0, ORDERS / 2}) {
      script.await(script.space.write(List.of(itemFor(id))));
      script.finish();
      assertThat(script.readAll(Sold.class)).contains(new Sold(id, 2));
    }
    script.await(
        script.space.write(LongStream.range(0, ORDERS).mapToObj(DozingTest::itemFor).toList()));
    script.finish();
    assertThat(script.readAll(Sold.class)).hasSize(ORDERS);
  }

  @Test
  void neitherAYoungerTriggerNorAWriteAtItsKeyPassesOneThatCanFire() {
    Script script = withWaitingOrders(false);
    for (long id = SHOPS / 2; id < SHOPS; id++) {
      script.await(script.space.write(List.of(itemFor(id))));
      // The news of the item arrives, but few tasks can have been tried again.
      script.runFor(SECONDS / 20);
      Record rival = id % 2 == 0 ? new Order(ORDERS + id, id, id * SHELVES) : new Shop(id, 2);
      script.await(script.space.write(List.of(rival)));
      script.finish();
      assertThat(script.readAll(Sold.class)).contains(new Sold(id, 1));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 30, HEAP_BYTES})
  void anInputThatComesDuringAYoungerTriggersRoundGoesToTheOlderOne(long heapBytes) {
    assertThat(buyerOfAContestedItem(heapBytes)).isLessThan(ORDERS);
  }

  /** An order for one shelf alone. */
  record Rush(long id, long shop, long shelf) {}

  /**
   * Items keep coming, on a shelf that no order names or on the younger trigger's own. With one
   * shop, the orders at its key are far more than a round holds.
   */
  @ParameterizedTest
  @CsvSource({"-1,1", "-2,20"})
  void aStreamOfChangesDoesNotStarveAYoungerTrigger(long busyShelf, int shops) {
    assertThat(firesDuringAStream(busyShelf, shops)).isTrue();
  }

  /** Expected to fail: they cannot all be tried on one state of its key, so it waits for a lull. */
  @Test
  void knownIssueItWaitsWhileItsOwnKeyChangesAndTooManyDozeAtItsKey() {
    assertThat(firesDuringAStream(-2, 1)).isFalse();
  }

  private static boolean firesDuringAStream(long busyShelf, int shops) {
    Program program =
        rules -> {
          var ids = rules.hashed(Long.class);
          var items = rules.bag(Item.class, ids, Item::shelf);
          var sold = rules.bag(Sold.class, ids, Sold::id);
          rules
              .rule("sell", rules.bag(Order.class, ids, Order::shop))
              .with(
                  items.takeAny(
                      it -> LongStream.range(it.shelf, it.shelf + SHELVES).boxed().toList()))
              .fire((it, _, out) -> out.emit(sold, new Sold(it.id, 0)));
          rules
              .rule("rush", rules.bag(Rush.class, ids, Rush::shop))
              .with(items.take(Rush::shelf))
              .fire((it, _, out) -> out.emit(sold, new Sold(it.id, 0)));
        };
    Script script = new Script(3, 3, program, HEAP_BYTES);
    script.await(
        script.space.write(
            LongStream.range(0, ORDERS / 3)
                .mapToObj(id -> new Order(id, id % shops, id * SHELVES))
                .toList()));
    script.await(script.space.write(new Item(-2)));
    script.finish();
    var sold = script.space.read(Match.of(Sold.class).at((long) ORDERS), Duration.ofSeconds(10));
    for (int i = 0; !sold.isDone(); i++) {
      var _ = script.space.write(i == 20 ? new Rush(ORDERS, 0, -2) : new Item(busyShelf));
      script.runFor(SECONDS / 200);
    }
    script.finish();
    assertThat(script.readAll(Sold.class)).hasSize(1);
    return sold.join().isPresent();
  }

  /** Only the rival needs the other partition, whose grant comes together with the item. */
  private static long buyerOfAContestedItem(long heapBytes) {
    long home = 1_000_000;
    Program program =
        rules -> {
          var ids = rules.ranged(2 * home);
          var sold = rules.bag(Sold.class, ids, it -> home + it.id);
          rules
              .rule("sell", rules.bag(Order.class, ids, Order::shop))
              .with(
                  rules
                      .bag(Item.class, ids, Item::shelf)
                      .takeAny(
                          it -> LongStream.range(it.shelf, it.shelf + SHELVES).boxed().toList()))
              .fire((it, _, out) -> out.emit(sold, new Sold(it.id, 0)));
        };
    Script script = new Script(3, 2, program, heapBytes);
    long older = ORDERS / 2;
    // Only the older order's shelves begin at the border.
    LongFunction<Order> order =
        id -> new Order(id, home + id, home + (id + older) % ORDERS * SHELVES);
    script.await(script.space.write(LongStream.range(0, ORDERS).mapToObj(order).toList()));
    script.finish();
    SimNode near = script.leader(script.partition(1));
    SimNode far = script.leader(script.partition(0));
    assertThat(far).isNotSameAs(near);
    Runnable grant = script.world.network().hold(far.address(), near.address());
    var unwanted = new Item(2 * home - 1);
    script.await(script.space.write(unwanted, new Order(ORDERS, home + older, home - 1)));
    script.runFor(SECONDS / 5);
    var item = script.space.write(new Item(home));
    grant.run();
    script.await(item);
    script.finish();
    return script.readAll(Sold.class).getFirst().id;
  }

  @Test
  void theyAreWokenAfterTheirInputsOwnerHasFailedOver() {
    Script script = withWaitingOrders(false);
    Runnable heal = script.isolate(script.leader(new Group(script.spec.id(), 1)));
    script.runFor(5 * SECONDS);
    heal.run();
    script.finish();
    for (long id = 0; id < 6; id++) {
      script.await(script.space.write(List.of(itemFor(id))));
      script.finish();
      assertThat(script.readAll(Sold.class)).contains(new Sold(id, 1));
    }
  }

  private static Script withWaitingOrders(boolean inRuns) {
    Script script = new Script(3, 3, new Shops(inRuns), HEAP_BYTES);
    script.await(script.space.write(shops(1)));
    script.await(
        script.space.write(
            LongStream.range(0, ORDERS)
                .mapToObj(id -> new Order(id, id % SHOPS, id * SHELVES))
                .toList()));
    script.finish();
    for (SimNode node : script.cluster.nodes()) {
      assertThat(node.memory().heldBytes(Use.TASKS)).isLessThan(HEAP_BYTES / 2);
    }
    return script;
  }

  private static List<Shop> shops(long price) {
    return LongStream.range(0, SHOPS).mapToObj(id -> new Shop(id, price)).toList();
  }

  private static Item itemFor(long order) {
    return new Item(order * SHELVES + SHELVES / 2);
  }
}
