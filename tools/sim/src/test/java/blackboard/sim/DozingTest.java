package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.wire.Group;
import blackboard.wire.memory.Use;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  /** Expected to fail: a younger trigger lets those that doze go first only once. */
  @Test
  void knownIssueAYoungerTriggerGetsAnInputThatAnOlderOneWaitsFor() {
    assertThat(buyerOfAContestedItem(1L << 30)).isLessThan(ORDERS);
    assertThat(buyerOfAContestedItem(HEAP_BYTES)).as("the rival").isEqualTo(ORDERS);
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
